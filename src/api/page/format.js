// Formats numbers and times for display.

export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatTime = (time) => new Date(time).toLocaleString("sv", { timeZone: "UTC" });
export const formatRate = (bytes) => `${formatBytes(bytes)}/s`;
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
export const sumField = (objects, key) => objects.reduce((sum, object) => sum + object[key], 0);

export function formatBytes(bytes) {
  if (bytes == null) return "unknown";
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${units[exponent]}`;
}

// A latency is the mean of the requests that have completed, so without any there is none.
export const formatLatency = (activity, kind) =>
  activity[`${kind}_iops`] > 0 ? formatSeconds(activity[`${kind}_latency_seconds`]) : "-";

export function formatSeconds(seconds) {
  if (seconds == null) return "unknown";
  if (seconds < 1) return `${(1000 * seconds).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
