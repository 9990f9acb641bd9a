// A zone's state, which is polled whatever the view, and its card.

import {
  createCard, createElement, createFigures, createLink, createSection, createStatus, createTable, createText,
  formatRoute, linkServer, linkTenant, linkVolume,
} from "./dom.js";
import { Feed, fetchJson, formatPath } from "./feed.js";
import { compareNames, formatBytes, formatCount, formatIdentifier, formatSeconds, sumField } from "./format.js";
import { describeServer } from "./tables.js";
import { TrafficChart } from "./traffic.js";

export const DETAIL_ROW_LIMIT = 100;
const MAX_SPARSE_SERVER_COUNT = 60;
const LEGEND = {
  up: "up, darker when fuller", down: "down", impaired: "partial, slow or flapping",
  withdrawn: "draining or maintenance", unknown: "up, mode unknown",
};

// Placement's entries are segments. Their ids differ from their volume's only in the last ten bits.
const getVolumeKey = (id) => BigInt(`0x${id.slice(-16)}`) >> 10n;

function groupBy(items, getKey) {
  const groups = new Map(items.map((item) => [getKey(item), []]));
  for (const item of items) groups.get(getKey(item)).push(item);
  return groups;
}

function renderSpread(status) {
  return [
    status.shared_domain_count > 0 && `Volumes with both replicas in one domain: ${formatCount(status.shared_domain_count)}`,
    status.shared_domain_standby_count > 0
      && `Standbys in a replica's domain: ${formatCount(status.shared_domain_standby_count)}`,
    status.are_standbys_held_down && "New standbys wait for the failed servers to return",
  ].filter(Boolean).map((text) => createText("notice", text));
}

export class Zone {
  traffic = new TrafficChart();

  constructor(name, signal) {
    this.name = name;
    this.controller = new Feed("controller", signal, () => this.fetchResource("servers"));
    this.waits = new Feed("stall", signal,
      () => this.fetchResource("top-volumes", { order: "wait", limit: DETAIL_ROW_LIMIT }));
    this.placement = new Feed("placement", signal, async () => {
      const status = await this.fetchResource("recovery", { entry_limit: DETAIL_ROW_LIMIT });
      this.traffic.addSample(status);
      return status;
    });
  }

  fetchResource(resource, query) {
    return fetchJson(formatPath("zones", this.name, resource), query);
  }

  // Each has the fields of describeServer() too. While placement is away, its last answer applies.
  listServers() {
    const conditions = this.placement.data && new Map(this.placement.data.servers.map((entry) => [entry.name, entry]));
    return (this.controller.data?.servers ?? [])
      .map((server) => ({ ...server, ...describeServer(this.name, server, conditions && conditions.get(server.name),
        this.placement.currentData?.queued_count_by_reason) }))
      .sort((left, right) => compareNames(left.rack, right.rack) || compareNames(left.name, right.name));
  }

  classifyState() {
    const summary = this.controller.data?.summary;
    if (this.controller.error?.status === 0) return ["", "unknown"];
    if (this.controller.error) return ["bad", "not answering"];
    if (!summary) return ["", "loading"];
    if (summary.unavailable_count > 0) return ["bad", "volumes unavailable"];
    if (summary.degraded_count > 0) return ["warning", "volumes degraded"];
    if (this.placement.error) return ["warning", "placement not answering"];
    if (summary.up_server_count < summary.server_count) return ["warning", "servers down"];
    return summary.notices.length > 0 ? ["warning", "needs attention"] : ["good", "healthy"];
  }

  // The servers come last, because 1,000 of them fill the screen.
  renderCard(rowLimit) {
    const servers = this.listServers();
    return createCard({ "data-zone": this.name }, createLink(`Zone ${this.name}`, "zone", this.name),
      createStatus(...this.classifyState()),
      this.controller.render(({ summary }) => this.renderSummary(summary, servers)),
      this.renderStalls(rowLimit),
      this.placement.render((status) => [this.traffic.render(status), renderQueue(status), renderSpread(status)]),
      this.controller.renderWithoutError(() => this.renderServers(servers, rowLimit)));
  }

  renderSummary(summary, servers) {
    const upServers = servers.filter((server) => server.is_up);
    const capacity = sumField(upServers, "capacity_bytes");
    const spareFraction = (capacity - sumField(upServers, "provisioned_bytes")) / Math.max(capacity, 1);
    return [
      createFigures([
        ["Servers up", `${upServers.length}/${servers.length}`, upServers.length < servers.length ? "warning" : ""],
        ["Healthy", formatCount(summary.healthy_count)],
        ["Degraded", formatCount(summary.degraded_count), summary.degraded_count ? "warning" : ""],
        ["Unavailable", formatCount(summary.unavailable_count), summary.unavailable_count ? "bad" : ""],
        ["Spare", `${Math.floor(100 * spareFraction)}%`]]),
      createElement("div", {}, summary.notices.map((notice) => createText("notice", notice))),
    ];
  }

  renderServers(servers, rowLimit) {
    const flaggedServers = servers.filter((server) => server.remedy.length > 0);
    const domains = [...groupBy(servers, (server) => server.domain ?? "")]
      .sort(([left], [right]) => compareNames(left, right));
    const hasDomains = domains.some(([name]) => name !== "");
    return [
      createSection("", hasDomains ? "Servers by domain and rack" : "Servers by rack", null,
        domains.map(([name, members]) => [
          hasDomains && createText("domain",
            `${name || "No domain"}: ${members.filter((server) => server.is_up).length}/${members.length} up`),
          this.renderRacks(members, servers.length <= MAX_SPARSE_SERVER_COUNT)]),
        createText("legend", Object.entries(LEGEND).map(([className, text]) =>
          createElement("span", {}, createElement("i", { class: `server ${className}` }), text)))),
      flaggedServers.length > 0 && createSection("flagged", "Servers to look at",
        this.describeRowCount(Math.min(rowLimit, flaggedServers.length), flaggedServers.length),
        createTable(["Rack", "Server", "State", "What to do"], flaggedServers.slice(0, rowLimit)
          .map((server) => [server.rack, linkServer(this.name, server.name), server.label, server.remedy]))),
    ];
  }

  renderRacks(servers, isSparse) {
    return createElement("div", { class: `racks ${isSparse ? "sparse" : ""}` },
      [...groupBy(servers, (server) => server.rack)].map(([name, members]) => createElement("div", { class: "rack" },
        name, createElement("div", {}, members.map((server) => this.renderServerCell(server))))));
  }

  // The keyboard skips these. The zone's view has a table of all servers.
  renderServerCell(server) {
    const fullness = Math.min(3, Math.floor(4 * server.provisioned_bytes / server.capacity_bytes));
    return createElement("a", {
      class: `server ${server.className} fullness-${fullness}`, href: formatRoute("server", this.name, server.name),
      title: `${server.name}: ${server.label}`, tabindex: -1,
    });
  }

  describeRowCount(rowCount, totalCount) {
    if (rowCount >= totalCount) return formatCount(totalCount);
    return createLink(`${formatCount(rowCount)} of ${formatCount(totalCount)} shown`, "zone", this.name);
  }

  // Placement hears of a waiting writer first, but only from a live member. The controller hears of
  // every stall from the client. Neither alone can say that there is none.
  renderStalls(rowLimit) {
    const recovery = this.placement.currentData;
    const summary = this.controller.currentData?.summary;
    const waits = this.waits.currentData;
    const entries = new Map(recovery?.entries.filter((entry) => entry.has_waiting_writer)
      .map((entry) => [getVolumeKey(entry.volume_id), entry]));
    const volumes = new Map(waits?.volumes.map((volume) => [getVolumeKey(volume.id), volume]));
    const ids = [...new Set([...volumes.keys(), ...entries.keys()])];
    const count = Math.max(ids.length, summary?.stalled_count ?? 0, recovery?.waiting_writer_count ?? 0);
    const rows = ids.slice(0, rowLimit).map((id) => {
      const [volume, entry] = [volumes.get(id), entries.get(id)];
      return [linkVolume(volume?.id ?? entry.volume_id, volume?.name), linkTenant((volume ?? entry).tenant),
        formatSeconds(volume?.client_wait_seconds || null),
        entry?.is_active ? `Copying, ${formatBytes(entry.remaining_bytes)} left` : entry?.explanation ?? volume.health_reason];
    });
    const isKnown = recovery && summary && waits;
    const unavailableNote = summary?.unavailable_count > 0 ? " reported, but some volumes are unavailable" : "";
    return createSection("stalls", "Stalled volumes",
      count > 0 ? this.describeRowCount(rows.length, count) : isKnown ? `none${unavailableNote}` : "unknown",
      createTable(["Volume", "Tenant", "Waiting", "Reason"], rows));
  }
}

function renderQueue(status) {
  const estimate = status.estimated_seconds ? `, about ${formatSeconds(status.estimated_seconds)}` : "";
  return createSection("queue", "Recovery queue",
    `${status.settings.is_paused ? "paused: " : ""}${formatCount(status.active_count)} copying, ` +
    `${formatCount(status.queued_count)} queued${estimate}`,
    createTable(["Waits for", "Volumes"], Object.entries(status.queued_count_by_reason)
      .filter(([, count]) => count > 0).map(([reason, count]) => [formatIdentifier(reason), formatCount(count)])));
}
