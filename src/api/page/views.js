// The views. Each starts its feeds, which end with `signal`, and returns a function that renders it.

import {
  createCard, createCommand, createElement, createFigures, createLink, createSection, createStatus, createTable,
  createText, linkServer, linkTenant,
} from "./dom.js";
import { Feed, LISTING_LIMIT, createVolumeFeed, fetchJson, formatPath } from "./feed.js";
import { formatBytes, formatCount, formatIdentifier, formatLatency, formatRate, formatSeconds } from "./format.js";
import {
  createBusiestTable, createEventTable, createHealthStatus, createVolumeTable, findAffectedPair,
} from "./tables.js";
import { DETAIL_ROW_LIMIT } from "./zone.js";

const OVERVIEW_ROW_LIMIT = 8;
const EVENT_QUERY = { page_size: 25 };
const VOLUME_ID_PATTERN = /^vol-.+-\d+-[0-9a-f]{16}$/;

function openRegion(zones) {
  return () => createElement("div", { class: "zones" }, zones.map((zone) => zone.renderCard(OVERVIEW_ROW_LIMIT)));
}

function createServerTable(title, zone, servers) {
  return createSection("servers", title, formatCount(servers.length), createTable(
    ["Server", "Rack", "State", "Provisioned", "Primaries", "Mirrors", "Domain"],
    servers.map((server) => [
      linkServer(zone.name, server.name), server.rack, server.label,
      `${formatBytes(server.provisioned_bytes)} of ${formatBytes(server.capacity_bytes)}`,
      formatCount(server.primary_count), formatCount(server.mirror_count), server.domain ?? ""])));
}

function openZone(zones, signal, name) {
  const zone = zones.find((candidate) => candidate.name === name);
  if (!zone) return openUnknown();
  const unhealthy = createVolumeFeed(signal, name, { unhealthy: true });
  const busiest = new Feed("activity", signal, () => zone.fetchResource("top-volumes"));
  const events = new Feed("event", signal, () => zone.fetchResource("events", EVENT_QUERY));
  return () => [zone.renderCard(DETAIL_ROW_LIMIT), createElement("section", { class: "card" },
    unhealthy.render((data) => createVolumeTable("Unhealthy volumes", data)),
    busiest.render(createBusiestTable), events.render(createEventTable),
    zone.controller.renderWithoutError(() => createServerTable("Servers", zone, zone.listServers())))];
}

function openServer(zones, signal, zoneName, name) {
  const zone = zones.find((candidate) => candidate.name === zoneName);
  if (!zone) return openUnknown();
  const volumes = createVolumeFeed(signal, zoneName, { server: name });
  const busiest = new Feed("activity", signal, () => zone.fetchResource("top-volumes", { server: name }));
  return () => {
    const server = zone.listServers().find((candidate) => candidate.name === name);
    const severity = { up: "good", down: "bad" }[server?.className] ?? "warning";
    const status = zone.controller.error ? createStatus("", "unknown") : server && createStatus(severity, server.label);
    return createCard({ id: "server" }, `Server ${name}`, status,
      zone.controller.render(() => server ? [
        createText("remedy", server.remedy),
        createText("", server.retention_reason && `It ${server.retention_reason}.`),
        createFigures([
          ["Zone", createLink(zoneName, "zone", zoneName)], ["Domain", server.domain ?? "none"], ["Rack", server.rack],
          ["Address", server.address],
          ["Provisioned", `${formatBytes(server.provisioned_bytes)} of ${formatBytes(server.capacity_bytes)}`],
          ["Primaries", formatCount(server.primary_count)], ["Mirrors", formatCount(server.mirror_count)]]),
      ] : createText("error", `Zone ${zoneName} has no such server.`)),
      busiest.render(createBusiestTable), volumes.render((data) => createVolumeTable("Volumes", data)));
  };
}

function renderRecovery(volume, entry) {
  const totalBytes = Math.max(volume.used_bytes ?? volume.size_bytes, entry.remaining_bytes, 1);
  return createSection("recovery", "Recovery", formatIdentifier(entry.purpose),
    createText("", entry.explanation, " ", entry.suggested_command && createElement("code", {}, entry.suggested_command)),
    entry.is_active && [
      createElement("progress", { "aria-label": "Copy", max: totalBytes, value: totalBytes - entry.remaining_bytes }),
      createText("", "From ", linkServer(volume.zone, entry.source_server), " to ",
        linkServer(volume.zone, entry.target_server), ` at ${formatRate(entry.bytes_per_second)}. ` +
        `Left: ${formatBytes(entry.remaining_bytes)}, ${formatSeconds(entry.estimated_seconds)}.`)]);
}

function renderActivity({ activity, limits }) {
  const limitTexts = [limits.iops && `${formatCount(limits.iops)} IOPS`,
    limits.bytes_per_second && formatRate(limits.bytes_per_second)].filter(Boolean);
  const describeRequests = (kind) => activity[`${kind}_iops`] === 0 ? "none completed" :
    `${formatCount(activity[`${kind}_iops`])}/s, ${formatRate(activity[`${kind}_bytes_per_second`])}, ` +
    `${formatLatency(activity, kind)} each`;
  const throttling = activity.throttled_seconds > 0 ? `${formatSeconds(activity.throttled_seconds)} each` : "no";
  return createSection("activity", "I/O", limitTexts.length > 0 && `limited to ${limitTexts.join(" and ")}`,
    createFigures([["Reads", describeRequests("read")], ["Writes", describeRequests("write")],
      ["Throttled", throttling, activity.is_throttled ? "warning" : ""]]));
}

function renderExplanation({ volume, recovery, recovery_error: error, kept_copies: copies, expected_stall_seconds: stall }) {
  const linkMembers = (pair) => [linkServer(volume.zone, pair.primary), linkServer(volume.zone, pair.mirror)];
  const [primary, mirror] = linkMembers(findAffectedPair(volume));
  const segments = volume.segments ?? [];
  return [
    createText("explanation",
      volume.health === "healthy" ? "It is writable. " : `It is not writable: ${volume.health_reason}. `,
      volume.health === "unavailable" && "Reads wait too. Start either server with its disk. ",
      volume.is_relayed && "The link between its servers has failed, so they replicate through its client. ",
      volume.activity.is_throttled && "Its I/O limits hold it back. ",
      volume.bad_block_count > 0 && `A replica has ${formatCount(volume.bad_block_count)} bad blocks. `,
      volume.client_wait_seconds > 0 && `Its client has waited ${formatSeconds(volume.client_wait_seconds)}. `,
      error && `The state of its recovery is unknown: ${error.cause}.`),
    createFigures([
      ["Tenant", linkTenant(volume.tenant)], ["Zone", createLink(volume.zone, "zone", volume.zone)],
      ["Primary", primary], ["Mirror", mirror],
      ["Host", volume.attached_host ? createLink(volume.attached_host, "search", volume.attached_host) : "detached"],
      ["Used", `${formatBytes(volume.used_bytes)} of ${formatBytes(volume.size_bytes)}`],
      ["Stall if a server fails", volume.health === "healthy" ? formatSeconds(stall) : "stalled now"], ["Id", volume.id]]),
    renderActivity(volume),
    createElement("div", {}, recovery && renderRecovery(volume, recovery)),
    createElement("div", {}, segments.length > 1 && createSection("segments", "Segments", formatCount(segments.length),
      createTable(["Offset", "Primary", "Mirror", "Health"],
        segments.map((segment) => [formatBytes(segment.offset), ...linkMembers(segment), createHealthStatus(segment)])))),
    copies.length > 0 && createSection("copies", "Kept copies", createCommand(`volume explain ${volume.id}`),
      createTable(["Server", "Reason", "Last sequence"], copies.map((copy) =>
        [linkServer(volume.zone, copy.server), formatIdentifier(copy.reason), formatCount(copy.last_sequence)]))),
  ];
}

function openVolume(zones, signal, id) {
  const explanation = new Feed("volume", signal, () => fetchJson(formatPath("volumes", id, "explanation")));
  const events = new Feed("event", signal, () => fetchJson(formatPath("volumes", id, "events"), EVENT_QUERY));
  return () => {
    const volume = explanation.data?.volume;
    const { error } = explanation;
    const status = error ? createStatus("", error.status === 404 ? "not found" : "unknown") :
      volume && createHealthStatus(volume);
    return createCard({ id: "volume" }, `Volume ${volume?.name ?? id}`, status,
      explanation.render(renderExplanation), events.render(createEventTable));
  };
}

function openTenant(zones, signal, tenant) {
  const feeds = zones.map((zone) => [zone.name, createVolumeFeed(signal, zone.name, { tenant }),
    new Feed(`zone ${zone.name}`, signal, () => zone.fetchResource("usage", { tenant }))]);
  return () => createCard({ id: "tenant" }, `Tenant ${tenant}`, null, feeds.map(([zoneName, volumes, usage]) => [
    volumes.render((data) => createVolumeTable(`Zone ${zoneName}`, data)),
    usage.render(({ tenants }) => tenants.map((totals) => createFigures([
      ["Volumes", formatCount(totals.volume_count)], ["Provisioned", formatBytes(totals.size_bytes)],
      ["Used", formatBytes(totals.used_bytes)]])))]));
}

function openSearch(allZones, signal, text = "") {
  if (VOLUME_ID_PATTERN.test(text)) return openVolume(allZones, signal, text);
  if (text === "") return openRegion(allZones);
  // The command line prints a volume as ZONE/NAME.
  const namedZone = allZones.find((zone) => text.toLowerCase().startsWith(`${zone.name}/`));
  const zones = namedZone ? [namedZone] : allZones;
  const query = namedZone ? text.slice(namedZone.name.length + 1) : text;
  const feeds = zones.map((zone) => createVolumeFeed(signal, zone.name, { search: query }));
  const isMatch = (name) => name.toLowerCase().includes(query.toLowerCase());
  return () => createCard({ id: "results" }, `Search for ${text}`, null, zones.map((zone, index) => {
    const servers = zone.listServers().filter((server) => [server.name, server.rack, server.domain ?? ""].some(isMatch));
    const title = `Servers in zone ${zone.name}${servers.length > LISTING_LIMIT ? `, of ${servers.length}` : ""}`;
    return [feeds[index].render((data) => createVolumeTable(`Volumes in zone ${zone.name}`, data)),
      zone.controller.renderWithoutError(() =>
        servers.length > 0 && createServerTable(title, zone, servers.slice(0, LISTING_LIMIT)))];
  }));
}

function openUnknown() {
  return () => createCard({}, "There is no such view", null, createText("", createLink("Show the region")));
}

const VIEWS = new Map(Object.entries(
  { "": openRegion, zone: openZone, server: openServer, volume: openVolume, tenant: openTenant, search: openSearch }));

// `route` is the fragment of the page's address.
export function openView(zones, signal, route) {
  try {
    const [name = "", ...parameters] = route.split("/").slice(1).map(decodeURIComponent);
    return (VIEWS.get(name) ?? openUnknown)(zones, signal, ...parameters);
  } catch (error) {
    if (error instanceof URIError) return openUnknown();
    throw error;
  }
}
