// The operator page. Every zone and service is polled by its own loop, so one that hangs delays
// nothing else. Text from the API reaches the document only as text nodes and attribute values.

const POLL_INTERVAL_MS = 2000;
const ZONE_TIMEOUT_MS = 1500;
const FETCH_TIMEOUT_MS = 5000;
const HISTORY_SECONDS = 120;
const CHART_HEIGHT = 40;
const ENTRY_LIMIT = 100;
const MAX_STALL_ROWS = 8;
const MAX_SPARSE_SERVER_COUNT = 60;

class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem("token")}`,
      "Bulkhead-Timeout-Ms": ZONE_TIMEOUT_MS,
    },
    signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.error.cause);
  return body;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createRow(cellTag, cells) {
  return createElement("tr", "", ...cells.map((cell) => createElement(cellTag, "", cell)));
}

const formatCount = (count) => count.toLocaleString("en");
const formatReason = (reason) => reason.replaceAll("_", " ");
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${units[exponent]}`;
}

function formatSeconds(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

// The latest reply of one service, and the reason if it is out of date.
class Feed {
  data = null;
  error = null;
  receivedAt = null;

  async pollForever(path, onUpdate) {
    for (;;) {
      try {
        this.data = await fetchJson(path);
        this.receivedAt = new Date();
        this.error = null;
      } catch (error) {
        if (error.status === 401) return signOut(error.message);
        this.error = error instanceof ApiError ? error.message : "the API does not answer";
      }
      onUpdate();
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  }
}

class ZoneView {
  controller = new Feed();
  placement = new Feed();
  trafficSamples = [];

  constructor(name, onUpdate) {
    this.element = document.getElementById("zone-template").content.firstElementChild.cloneNode(true);
    this.element.dataset.zone = name;
    this.findPart("zone-name").textContent = `Zone ${name}`;
    const path = `/v1/zones/${encodeURIComponent(name)}`;
    this.controller.pollForever(`${path}/servers`, () => {
      if (!this.controller.error) this.renderServers(this.controller.data);
      this.renderState();
      onUpdate();
    });
    this.placement.pollForever(`${path}/recovery?entry_limit=${ENTRY_LIMIT}`, () => {
      if (!this.placement.error) this.renderRecovery(this.placement.data);
      this.renderState();
    });
  }

  findPart(className) {
    return this.element.querySelector(`.${className}`);
  }

  classifyZone() {
    const summary = this.controller.data?.summary;
    if (this.controller.error) return ["bad", "not answering"];
    if (!summary) return ["", "loading"];
    if (summary.unavailable_count > 0) return ["bad", "volumes unavailable"];
    if (summary.degraded_count > 0) return ["warning", "volumes degraded"];
    if (this.placement.error) return ["warning", "placement not answering"];
    if (summary.up_server_count < summary.server_count) return ["warning", "servers down"];
    return ["good", "healthy"];
  }

  renderState() {
    const [severity, label] = this.classifyZone();
    this.findPart("zone-state").className = `zone-state ${severity}`;
    this.findPart("zone-state").textContent = label;
    const messages = [];
    for (const [name, feed] of [["controller", this.controller], ["placement", this.placement]]) {
      this.findPart(`from-${name}`).hidden = !feed.data;
      this.findPart(`from-${name}`).classList.toggle("stale", Boolean(feed.error));
      if (!feed.error) continue;
      const age = feed.receivedAt ? ` since ${feed.receivedAt.toLocaleTimeString("en-GB")}` : "";
      messages.push(createElement("p", "", `No ${name} data${age}`, createElement("br", ""), feed.error));
    }
    this.findPart("zone-errors").replaceChildren(...messages);
  }

  renderServers({ summary, servers }) {
    const spareFraction = 1 - summary.provisioned_bytes / Math.max(summary.capacity_bytes, 1);
    const figures = [
      ["Servers up", `${summary.up_server_count}/${summary.server_count}`,
       summary.up_server_count < summary.server_count ? "warning" : ""],
      ["Healthy", formatCount(summary.healthy_count), ""],
      ["Degraded", formatCount(summary.degraded_count), summary.degraded_count ? "warning" : ""],
      ["Unavailable", formatCount(summary.unavailable_count), summary.unavailable_count ? "bad" : ""],
      ["Spare", `${Math.floor(100 * spareFraction)}%`, ""],
    ];
    this.findPart("figures").replaceChildren(...figures.map(([label, value, severity]) =>
      createElement("div", "", createElement("dt", "", label), createElement("dd", severity, value))));

    const conditions = new Map(this.placement.data?.servers.map((entry) => [entry.name, entry]));
    servers.sort((left, right) => compareNames(left.rack, right.rack) || compareNames(left.name, right.name));
    const racks = new Map();
    for (const server of servers) {
      if (!racks.has(server.rack)) racks.set(server.rack, createElement("div", ""));
      racks.get(server.rack).append(createServerCell(server, conditions.get(server.name)));
    }
    this.findPart("racks").classList.toggle("sparse", servers.length <= MAX_SPARSE_SERVER_COUNT);
    this.findPart("racks").replaceChildren(
      ...[...racks].map(([name, cells]) => createElement("div", "rack", name, cells)));
  }

  renderRecovery(status) {
    this.renderTraffic(status);
    const estimate = status.estimated_seconds ? `, about ${formatSeconds(status.estimated_seconds)}` : "";
    this.findPart("queue-summary").textContent =
      `${status.settings.is_paused ? "paused: " : ""}${formatCount(status.active_count)} copying, ` +
      `${formatCount(status.queued_count)} queued${estimate}`;
    this.findPart("reasons").replaceChildren(...Object.entries(status.queued_count_by_reason)
      .filter(([, count]) => count > 0)
      .map(([reason, count]) => createRow("td", [formatReason(reason), formatCount(count)])));

    this.findPart("stall-summary").textContent = status.waiting_writer_count === 0 ? "none" :
      `${formatCount(status.waiting_writer_count)} with a waiting writer, ` +
      `longest ${formatSeconds(status.longest_writer_wait_seconds)}`;
    const rows = status.entries.filter((entry) => entry.has_waiting_writer)
      .slice(0, MAX_STALL_ROWS).map(createStallRow);
    if (rows.length > 0) rows.unshift(createRow("th", ["Volume", "Tenant", "Degraded", "State"]));
    this.findPart("stalls").replaceChildren(...rows);
  }

  // The rate is measured between polls, from the counters of bytes sent.
  renderTraffic(status) {
    const now = performance.now() / 1000;
    const totalBytes = status.copied_bytes_total + status.rejoin_bytes_total;
    const budget = status.budget_bytes_per_second;
    const previous = this.trafficSamples.at(-1);
    const rate = previous ? Math.max(0, totalBytes - previous.totalBytes) / (now - previous.time) : 0;
    const samples = [...this.trafficSamples, { time: now, totalBytes, rate, budget }]
      .filter((sample) => now - sample.time <= HISTORY_SECONDS);
    this.trafficSamples = samples;

    const scale = 1.1 * Math.max(1, ...samples.flatMap((sample) => [sample.rate, sample.budget]));
    const formatPoint = (time, value) =>
      `${HISTORY_SECONDS - (now - time)},${CHART_HEIGHT * (1 - value / scale)}`;
    this.findPart("traffic-area").setAttribute("points", [
      formatPoint(samples[0].time, 0),
      ...samples.map((sample) => formatPoint(sample.time, sample.rate)),
      formatPoint(now, 0)].join(" "));
    this.findPart("budget-line").setAttribute("points", [
      formatPoint(now - HISTORY_SECONDS, samples[0].budget),
      ...samples.map((sample) => formatPoint(sample.time, sample.budget))].join(" "));
    this.findPart("traffic-summary").textContent = `${formatBytes(rate)}/s of ${formatBytes(budget)}/s`;
  }
}

function classifyServer(server, condition) {
  if (!server.is_up) return ["down", "down"];
  if (condition?.is_slow) return ["impaired", "slow"];
  if (condition?.is_flapping) return ["impaired", "flapping"];
  if (condition && condition.mode !== "in_service") return ["withdrawn", condition.mode];
  return ["up", "up"];
}

function createServerCell(server, condition) {
  const [className, label] = classifyServer(server, condition);
  const cell = createElement("i", `server ${className}`);
  if (className === "up") cell.style.opacity = 0.3 + 0.7 * server.provisioned_bytes / server.capacity_bytes;
  cell.title = `${server.name} (${server.address}): ${label}\n` +
    `${formatBytes(server.provisioned_bytes)} of ${formatBytes(server.capacity_bytes)}, ` +
    `${server.primary_count} primaries, ${server.mirror_count} mirrors`;
  return cell;
}

function createStallRow(entry) {
  const state = entry.is_active ? `${formatBytes(entry.remaining_bytes)} left` : formatReason(entry.reason);
  const row = createRow("td", [entry.volume_id, entry.tenant, formatSeconds(entry.degraded_seconds), state]);
  row.title = entry.explanation;
  return row;
}

function renderRegion(zones) {
  const summaries = zones.filter((zone) => zone.controller.data && !zone.controller.error)
    .map((zone) => zone.controller.data.summary);
  const formatSum = (...keys) => formatCount(
    summaries.flatMap((summary) => keys.map((key) => summary[key])).reduce((sum, value) => sum + value, 0));
  const volumeCount = formatSum("healthy_count", "degraded_count", "unavailable_count");
  document.getElementById("region-summary").textContent =
    `${summaries.length} of ${zones.length} zones answer, with ${formatSum("up_server_count")} of ` +
    `${formatSum("server_count")} servers up and ` +
    `${volumeCount} ${volumeCount === "1" ? "volume" : "volumes"}`;
}

function signOut(reason) {
  sessionStorage.removeItem("token");
  sessionStorage.setItem("sign-out-reason", reason);
  location.reload();
}

function showSignIn(reason) {
  document.getElementById("sign-in").hidden = false;
  document.getElementById("token").value = "";
  document.getElementById("sign-in-error").textContent = reason;
}

async function showRegion() {
  try {
    const claims = await fetchJson("/v1/tokens/self");
    if (claims.role !== "operator") return signOut("this page requires an operator's token");
    const { zones: names } = await fetchJson("/v1/zones");
    const zones = names.map((name) => new ZoneView(name, () => renderRegion(zones)));
    document.getElementById("zones").replaceChildren(...zones.map((zone) => zone.element));
    document.getElementById("sign-out").hidden = false;
  } catch (error) {
    showSignIn(error.message);
  }
}

document.getElementById("sign-out").addEventListener("click", () => signOut(""));
document.getElementById("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
  document.getElementById("sign-in").hidden = true;
  showRegion();
});

if (sessionStorage.getItem("token")) {
  showRegion();
} else {
  showSignIn(sessionStorage.getItem("sign-out-reason") ?? "");
}
