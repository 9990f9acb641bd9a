// The tables and descriptions that several views share.

import { createCommand, createElement, createSection, createStatus, createTable, linkServer, linkTenant, linkVolume } from "./dom.js";
import { LISTING_LIMIT } from "./feed.js";
import { formatBytes, formatCount, formatIdentifier, formatLatency, formatRate, formatSeconds, formatTime } from "./format.js";

// A copy that waits for one of these does not start by itself.
const BLOCKING_REASONS = ["paused", "zero_budget", "no_space", "no_target", "kept_copy", "space_reserved", "spread_group"];

// A volume's own `primary` and `mirror` are those of its first segment.
export const findAffectedPair = (volume) =>
  volume.segments?.find((segment) => segment.health === volume.health) ?? volume;

export function createHealthStatus(volume) {
  return createStatus({ healthy: "good", degraded: "warning" }[volume.health] ?? "bad", volume.health);
}

// `condition` is placement's entry for the server, undefined if it has none, and null if placement
// has not answered. `queuedCounts` is the zone's queued_count_by_reason.
export function describeServer(zone, server, condition, queuedCounts = {}) {
  const createServerCommand = (verb) => createCommand(`server ${verb} ${server.name} --zone ${zone}`);
  const mode = condition && condition.mode !== "in_service" ? condition.mode : null;
  const describe = (className, state, ...remedy) =>
    ({ className, label: mode && mode !== state ? `${state}, ${mode}` : state, remedy });
  if (!server.is_up && server.up_shard_count > 0) {
    return describe("impaired", "partial", "It runs, but a disk is out of service. Its log names the disk to replace.");
  }
  if (!server.is_up) {
    if (server.primary_count + server.mirror_count > 0) {
      return describe("down", "down", "Start it with its disk, and its volumes rejoin without a copy.");
    }
    return server.retention_reason ? describe("down", "down", "Start it with its disk, which the zone still needs.") :
      describe("down", "down", "Start it, or remove it. No volume has a replica on it.");
  }
  if (server.is_resigning || condition?.is_slow) {
    return describe("impaired", server.is_resigning ? "slow disk or stopping" : "slow",
      "Check its disk and its link. Unless the repair is quick, run ", createServerCommand("drain"));
  }
  if (condition?.is_flapping) return describe("impaired", "flapping", "Check its link and its log.");
  if (mode) {
    const isDraining = mode === "draining";
    if (isDraining && condition.replica_count === 0 && !server.retention_reason) {
      return describe("withdrawn", mode, "The drain has finished, so it can be stopped and removed. " +
        "To put it back in service, run ", createServerCommand("resume"));
    }
    const reasons = BLOCKING_REASONS.filter((reason) => queuedCounts[reason] > 0).map(formatIdentifier);
    return describe("withdrawn", mode,
      `It holds ${formatCount(condition.replica_count)} replicas, ${formatCount(condition.primary_count)} of them ` +
      "primaries. ",
      isDraining && condition.replica_count > 0 && reasons.length > 0 &&
        `Copies in the zone are blocked, so the drain may not finish: ${reasons.join(", ")}. `,
      isDraining && server.retention_reason && `The drain is blocked: it ${server.retention_reason}. `,
      "To put it back in service, run ", createServerCommand("resume"));
  }
  return condition === null ? describe("unknown", "up, mode unknown") : describe("up", "up");
}

export function createVolumeTable(title, { volumes, hasMore }) {
  const summary = hasMore ? `the first ${LISTING_LIMIT}; more match` : formatCount(volumes.length);
  return createSection("volumes", title, summary, createTable(
    ["Volume", "Tenant", "Health", "Used", "Primary", "Mirror", "Host"],
    volumes.map((volume) => [
      linkVolume(volume.id, volume.name), linkTenant(volume.tenant), createHealthStatus(volume),
      `${formatBytes(volume.used_bytes)} of ${formatBytes(volume.size_bytes)}`,
      linkServer(volume.zone, findAffectedPair(volume).primary), linkServer(volume.zone, findAffectedPair(volume).mirror),
      volume.attached_host])));
}

export function createBusiestTable({ volumes }) {
  return createSection("busiest", "Busiest volumes", volumes.length === 0 && "none has I/O", createTable(
    ["Volume", "Tenant", "IOPS", "Bandwidth", "Write latency", "Throttled"],
    volumes.map(({ id, name, tenant, activity }) => [
      linkVolume(id, name), linkTenant(tenant), formatCount(activity.read_iops + activity.write_iops),
      formatRate(activity.read_bytes_per_second + activity.write_bytes_per_second),
      formatLatency(activity, "write"), activity.throttled_seconds > 0 ? formatSeconds(activity.throttled_seconds) : "no"])));
}

export function createEventTable({ events, next_page_token: token }) {
  const summary = token ? `the latest ${events.length}` : events.length === 0 && "none";
  return createSection("events", "Events", summary, createTable(
    ["Time (UTC)", "Kind", "Volume", "Server", "Description"],
    events.map((event) => [
      createElement("time", {}, formatTime(event.time)), event.kind,
      event.volume_id && linkVolume(event.volume_id, event.volume_name),
      linkServer(event.zone, event.server), event.description])));
}
