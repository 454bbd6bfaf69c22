// Signs in, polls the API and connects the views.

import { renderEvents, renderMoves } from "./activity.js";
import { formatDuration, getElement } from "./elements.js";
import { handlePointerEvent, renderHeatMap } from "./heat_map.js";
import { PagedList } from "./paged_list.js";
import { recordPoolHistory, renderPools, renderUnknownPools } from "./pools.js";
import { renderServers } from "./servers.js";
import { renderSummary, renderUnknownSummary } from "./summary.js";
import { updateChildren } from "./update.js";

const MIN_POLL_DELAY_MS = 1000;
// A large fleet is listed less often.
const SERVER_POLL_DELAY_MS_PER_SERVER = 0.25;
const REQUEST_TIMEOUT_MS = 30e3;
// The state counts as unknown once a request for it has been pending this long.
const MAX_STATE_DELAY_MS = 5e3;
// An older document is no evidence of health.
const MAX_STATE_AGE_S = 10;
// A much longer token would exceed the gateway's header limit, and get no 401.
const MAX_TOKEN_LENGTH = 1024;
const NO_RESPONSE_MESSAGE = "the gateway does not answer";
const POOL_PAGE_SIZE = 25;
const SERVER_PAGE_SIZE = 5;
const UNKNOWN_POOL_VALUES = { state: "unknown", reasons: [], warnings: [], manager: null, delivered: null };

let pools = [];
let servers = [];
let statusTime = null;
let selectedPoolName = null;
let selectedPoolMembers = null;
let listedServers = [];
let drainsByName = new Map();
const errorsByResource = new Map();
const poolList = new PagedList("pool", POOL_PAGE_SIZE, renderPoolTable);
const serverList = new PagedList("server", SERVER_PAGE_SIZE, renderFleet);

function showLogin(isVisible) {
  getElement("login").hidden = !isVisible;
  getElement("dashboard").hidden = getElement("health").hidden = isVisible;
  if (isVisible) document.title = "fedpool";
}

function setToken(token) {
  sessionStorage.setItem("token", token.trim());
  errorsByResource.clear();
  showLogin(false);
}

const getResourceName = (path) => path.split("?")[0].split("/").at(-1);

function rejectToken() {
  sessionStorage.removeItem("token");
  showLogin(true);
  throw new Error("the token is not valid");
}

// Returns the document and its age in seconds, or null after showing the error. `handleError` replaces the error banner.
async function fetchDocument(path, handleError = null) {
  const token = sessionStorage.getItem("token");
  if (token === null) return null;
  const resource = getResourceName(path);
  try {
    if (token.length > MAX_TOKEN_LENGTH) rejectToken();
    const response = await fetch(`api/v1/${path}`, {
      headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status === 401) rejectToken();
    const body = await response.json();
    if (!response.ok) throw new Error(body.error.message);
    errorsByResource.delete(resource);
    return { body, ageS: Number(response.headers.get("Age")) };
  } catch (error) {
    // fetch() reports a network error as a TypeError.
    const message = ["TimeoutError", "TypeError"].includes(error.name) ? NO_RESPONSE_MESSAGE : error.message;
    if (handleError) handleError(message);
    else errorsByResource.set(resource, message);
    return null;
  } finally {
    renderErrors();
  }
}

// Like fetchDocument(), but calls `showUnknown` after an error, and while the request is late.
async function fetchState(path, showUnknown) {
  const resource = getResourceName(path);
  const timer = setInterval(() => {
    if (!errorsByResource.has(resource)) errorsByResource.set(resource, "the status request is still pending");
    renderErrors();
    showUnknown();
  }, MAX_STATE_DELAY_MS);
  const state = await fetchDocument(path);
  clearInterval(timer);
  if (state === null) showUnknown();
  return state;
}

function renderErrors() {
  const note = getElement("login").hidden ? ". The data below may be outdated." : "";
  getElement("error").hidden = errorsByResource.size === 0;
  updateChildren(getElement("error"), `Cannot update: ${[...new Set(errorsByResource.values())].join("; ")}${note}`);
}

function renderPoolTable() {
  renderPools(poolList, pools, selectedPoolName);
}

function renderFleet() {
  const { matches, page } = renderServers(serverList, servers, drainsByName);
  listedServers = page;
  const highlightedNames = serverList.filter === "" ? selectedPoolMembers : matches.map((server) => server.name);
  renderHeatMap(servers, highlightedNames ? new Set(highlightedNames) : null);
}

function showUnknownServers() {
  servers = servers.map((server) => ({ ...server, state: "unknown", maintenance_ms: 0 }));
  renderFleet();
}

async function refreshServers() {
  const state = await fetchState("servers", showUnknownServers);
  if (state === null) return;
  servers = state.body;
  renderFleet();
}

async function refreshDrains() {
  const names = listedServers.filter((server) => server.state === "draining").map((server) => server.name);
  const drains = await Promise.all(names.map((name) => fetchDocument(`servers/${encodeURIComponent(name)}/drain`)));
  drainsByName = new Map(names.map((name, index) => [name, drains[index]?.body]));
  if (names.length === 0) errorsByResource.delete("drain");
  else renderServers(serverList, servers, drainsByName);
}

function setPools(latestPools) {
  pools = latestPools;
  recordPoolHistory(pools);
  if (selectedPoolName !== null && !pools.some((pool) => pool.name === selectedPoolName)) selectPool(null);
  renderPoolTable();
  renderMoves(pools);
}

function renderStatusAge() {
  if (statusTime === null) return;
  const ageS = Math.floor((Date.now() - statusTime) / 1e3);
  const time = new Date(statusTime).toLocaleTimeString();
  getElement("update-time").textContent = `Updated ${time}${ageS > 1 ? `, ${formatDuration(1e3 * ageS)} old` : ""}`;
}

function showUnknownState() {
  if (!getElement("login").hidden) return;
  renderStatusAge();
  renderUnknownSummary(servers);
  if (pools.length > 0) setPools(pools.map((pool) => ({ ...pool, ...UNKNOWN_POOL_VALUES })));
  else renderUnknownPools();
  renderMoves(null);
}

async function refreshCluster() {
  const state = await fetchState("cluster?summary=true", showUnknownState);
  if (state === null) return;
  const { body: cluster, ageS } = state;
  statusTime = Date.now() - 1e3 * ageS;
  renderStatusAge();
  if (ageS > MAX_STATE_AGE_S && cluster.pool_counts.unavailable === 0) {
    showUnknownState();
    return;
  }
  renderSummary(cluster);
  setPools(cluster.pools);
}

async function refreshSelectedPool() {
  const poolName = selectedPoolName;
  if (poolName === null) return;
  let errorMessage = null;
  const [events, pool] = await Promise.all([
    fetchDocument(`pools/${poolName}/events`, (message) => { errorMessage = message; }),
    fetchDocument(`pools/${poolName}`, () => {}),
  ]);
  if (poolName !== selectedPoolName) return;
  renderEvents(poolName, events?.body ?? [], errorMessage);
  selectedPoolMembers = pool?.body.members ?? null;
  renderFleet();
}

function selectPool(poolName) {
  [selectedPoolName, selectedPoolMembers] = [poolName, null];
  renderPoolTable();
  renderFleet();
  renderEvents(poolName, []);
  refreshSelectedPool();
}

async function pollForever(refresh, getDelayMs = () => 0) {
  try {
    if (!document.hidden) await refresh();
  } finally {
    setTimeout(() => pollForever(refresh, getDelayMs), Math.max(MIN_POLL_DELAY_MS, getDelayMs()));
  }
}

// The fragment of a URL is never sent to the server.
function readTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  setToken(token);
  history.replaceState(null, "", location.pathname);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  setToken(getElement("token").value);
  event.target.reset();
  refreshCluster();
  refreshServers();
};
getElement("pools").onclick = (event) => {
  const poolName = event.target.closest("tr.pool")?.dataset.key;
  if (poolName) selectPool(poolName === selectedPoolName ? null : poolName);
};
getElement("racks").onpointermove = getElement("racks").onpointerleave = handlePointerEvent;
getElement("heat-metric").onchange = renderFleet;
addEventListener("resize", renderFleet);
// A hidden page does not poll.
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) return;
  showUnknownServers();
  showUnknownState();
});
addEventListener("hashchange", readTokenFromUrl);

readTokenFromUrl();
showLogin(sessionStorage.getItem("token") === null);
pollForever(refreshCluster);
pollForever(refreshSelectedPool);
pollForever(refreshDrains);
pollForever(refreshServers, () => servers.length * SERVER_POLL_DELAY_MS_PER_SERVER);
