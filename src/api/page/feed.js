// Calls the API. Every feed polls in its own loop, so a service that hangs delays nothing else.

import { createElement, createText } from "./dom.js";
import { formatTime } from "./format.js";

const POLL_INTERVAL_MS = 2000;
const LISTING_INTERVAL_MS = 10000;
const ZONE_TIMEOUT_MS = 1500;
const FETCH_TIMEOUT_MS = 5000;
export const LISTING_LIMIT = 100;

// Dispatches "update" after each poll, and "unauthorized" with the cause when the token is refused.
export const feedEvents = new EventTarget();

// `status` is 0 if the API did not answer.
class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const formatPath = (...parts) => `/v1/${parts.map(encodeURIComponent).join("/")}`;

export async function fetchJson(path, query = {}) {
  let response, body;
  try {
    response = await fetch(`${path}?${new URLSearchParams(query)}`, {
      headers: {
        Authorization: `Bearer ${encodeURI(sessionStorage.getItem("token"))}`,
        "Bulkhead-Timeout-Ms": ZONE_TIMEOUT_MS,
      },
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    throw new ApiError(0, `the API at ${location.host} does not answer`);
  }
  if (!response.ok) throw new ApiError(response.status, body.error.cause);
  return body;
}

// The latest reply of one call, and the error if it is out of date.
export class Feed {
  data = null;
  error = null;
  receivedAt = null;

  // Polls `load` until `signal` is aborted.
  constructor(name, signal, load, intervalMs = POLL_INTERVAL_MS) {
    this.name = name;
    this.poll(signal, load, intervalMs);
  }

  get currentData() {
    return this.error ? null : this.data;
  }

  async poll(signal, load, intervalMs) {
    while (!signal.aborted) {
      try {
        this.data = await load();
        this.receivedAt = new Date();
        this.error = null;
      } catch (error) {
        this.error = error;
      }
      if (signal.aborted) return;
      const type = this.error?.status === 401 ? "unauthorized" : "update";
      feedEvents.dispatchEvent(new CustomEvent(type, { detail: this.error?.message }));
      await new Promise((resolve) => setTimeout(resolve, this.error ? POLL_INTERVAL_MS : intervalMs));
    }
  }

  // Shows the error, if any, and the latest data. The positions of both are fixed, so that an error
  // does not replace the elements of the data.
  render(renderData) {
    const age = this.receivedAt ? ` since ${formatTime(this.receivedAt)} UTC` : "";
    return createElement("div", {},
      createElement("div", { role: "alert" },
        this.error && createText("error", `No ${this.name} data${age}: ${this.error.message}`)),
      this.renderWithoutError(renderData));
  }

  renderWithoutError(renderData) {
    return createElement("div", { class: this.error && this.data ? "stale" : "" }, this.data && renderData(this.data));
  }
}

// The first LISTING_LIMIT volumes of `zone` that match `filter`. A page of a filtered listing may be
// empty although more follow.
export function createVolumeFeed(signal, zone, filter) {
  return new Feed(`zone ${zone}`, signal, async () => {
    const volumes = [];
    let token = "";
    do {
      const page = await fetchJson("/v1/volumes",
        { ...filter, zone, page_size: LISTING_LIMIT + 1 - volumes.length, page_token: token });
      if (page.unreachable_zones.length > 0) throw new ApiError(503, "the zone cannot list all its volumes");
      volumes.push(...page.volumes);
      token = page.next_page_token;
    } while (token && volumes.length <= LISTING_LIMIT && !signal.aborted);
    return { volumes: volumes.slice(0, LISTING_LIMIT), hasMore: volumes.length > LISTING_LIMIT };
  }, LISTING_INTERVAL_MS);
}
