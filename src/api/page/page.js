// The operator page: signing in, the header, and the choice of the view.

import { createElement, formatRoute, updateChildren } from "./dom.js";
import { feedEvents, fetchJson } from "./feed.js";
import { formatCount, sumField } from "./format.js";
import { openView } from "./views.js";
import { Zone } from "./zone.js";

const RENDER_INTERVAL_MS = 500;
const SIGN_IN_RETRY_MS = 2000;

const findElement = (id) => document.getElementById(id);
const main = document.querySelector("main");

let zones = null;  // Null while signed out.
let renderView = null;
let renderTimer = null;
let signInTimer = null;
let nextRenderTime = 0;
let zonePolling = new AbortController();
let viewPolling = new AbortController();

function describeRegion() {
  const errors = zones.map((zone) => zone.controller.error);
  if (errors.every((error) => error?.status === 0)) return `No current data: ${errors[0].message}`;
  const summaries = zones.map((zone) => zone.controller.currentData?.summary).filter(Boolean);
  const formatSum = (...keys) => formatCount(keys.reduce((sum, key) => sum + sumField(summaries, key), 0));
  const volumeCount = formatSum("healthy_count", "degraded_count", "unavailable_count");
  return `${summaries.length} of ${zones.length} zones answer, with ${formatSum("up_server_count")} of ` +
    `${formatSum("server_count")} servers up and ${volumeCount} ${volumeCount === "1" ? "volume" : "volumes"}`;
}

function renderPage() {
  updateChildren(findElement("region-summary"), createElement("p", {}, zones && describeRegion()));
  updateChildren(main, createElement("main", {}, zones && renderView()));
}

function followRoute() {
  viewPolling.abort();
  viewPolling = new AbortController();
  if (zones) renderView = openView(zones, viewPolling.signal, location.hash);
  main.replaceChildren();
  renderPage();
}

// `zoneNames` is null to sign out.
function setSession(zoneNames, errorText = "") {
  zonePolling.abort();
  zonePolling = new AbortController();
  zones = zoneNames?.map((name) => new Zone(name, zonePolling.signal)) ?? null;
  findElement("sign-in").hidden = Boolean(zones);
  findElement("search").hidden = findElement("sign-out").hidden = !zones;
  findElement("token").value = "";
  findElement("sign-in-error").textContent = errorText;
  if (!zones) sessionStorage.removeItem("token");
  followRoute();
}

async function signIn() {
  clearTimeout(signInTimer);
  try {
    const claims = await fetchJson("/v1/tokens/self");
    if (claims.role !== "operator") return setSession(null, "this page requires an operator's token");
    setSession((await fetchJson("/v1/zones")).zones);
  } catch (error) {
    if (error.status === 401 || error.status === 403) return setSession(null, error.message);
    // The token may be good, so it is kept.
    findElement("sign-in").hidden = false;
    findElement("sign-in-error").textContent = `${error.message}; trying again`;
    signInTimer = setTimeout(signIn, SIGN_IN_RETRY_MS);
  }
}

// A dozen feeds answer in every poll interval, and one rendering of 1,000 servers takes 80 ms.
feedEvents.addEventListener("update", () => {
  renderTimer ??= setTimeout(() => {
    renderTimer = null;
    nextRenderTime = performance.now() + RENDER_INTERVAL_MS;
    renderPage();
  }, nextRenderTime - performance.now());
});
feedEvents.addEventListener("unauthorized", (event) => setSession(null, event.detail));
addEventListener("hashchange", () => {
  followRoute();
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
});
findElement("sign-out").addEventListener("click", () => setSession(null));
findElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = formatRoute("search", findElement("query").value.trim());
});
findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", findElement("token").value.trim());
  signIn();
});

if (sessionStorage.getItem("token")) {
  signIn();
} else {
  setSession(null);
}
