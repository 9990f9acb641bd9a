// The tables and descriptions that several views share.

import { createCommand, createElement, createSection, createStatus, createTable, linkServer, linkTenant, linkVolume } from "./dom.js";
import { LISTING_LIMIT } from "./feed.js";
import { formatBytes, formatCount, formatRate, formatSeconds, formatTime } from "./format.js";

export function createHealthStatus(volume) {
  return createStatus({ healthy: "good", degraded: "warning" }[volume.health] ?? "bad", volume.health);
}

// `condition` is placement's entry for the server, undefined if it has none, and null if placement
// has not answered.
export function describeServer(zone, server, condition) {
  const createServerCommand = (verb) => createCommand(`server ${verb} ${server.name} --zone ${zone}`);
  const mode = condition && condition.mode !== "in_service" ? condition.mode : null;
  const describe = (className, state, ...remedy) =>
    ({ className, label: mode && mode !== state ? `${state}, ${mode}` : state, remedy });
  if (!server.is_up && server.up_shard_count > 0) {
    return describe("impaired", "partial", "It runs, but a disk is out of service. Its log names the disk to replace.");
  }
  if (!server.is_up) {
    return describe("down", "down", "Start it with its disk, and its volumes rejoin without a copy.");
  }
  if (server.is_resigning || condition?.is_slow) {
    return describe("impaired", server.is_resigning ? "slow disk or stopping" : "slow",
      "Check its disk and its link. Unless the repair is quick, run ", createServerCommand("drain"));
  }
  if (condition?.is_flapping) return describe("impaired", "flapping", "Check its link and its log.");
  if (mode) {
    return describe("withdrawn", mode,
      `It holds ${formatCount(condition.replica_count)} replicas, ${formatCount(condition.primary_count)} of them ` +
      "primaries. To put it back in service, run ", createServerCommand("resume"));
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
      linkServer(volume.zone, volume.primary), linkServer(volume.zone, volume.mirror), volume.attached_host])));
}

export function createBusiestTable({ volumes }) {
  return createSection("busiest", "Busiest volumes", volumes.length === 0 && "none has I/O", createTable(
    ["Volume", "Tenant", "IOPS", "Bandwidth", "Write latency", "Throttled"],
    volumes.map(({ id, name, tenant, activity }) => [
      linkVolume(id, name), linkTenant(tenant), formatCount(activity.read_iops + activity.write_iops),
      formatRate(activity.read_bytes_per_second + activity.write_bytes_per_second),
      formatSeconds(activity.write_latency_seconds), formatSeconds(activity.throttled_seconds)])));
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
