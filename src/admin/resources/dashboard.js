// Signs in, polls the API and connects the views.

import { renderEvents, renderMoves } from "./activity.js";
import { getElement } from "./elements.js";
import { renderHeatMap } from "./heat_map.js";
import { recordPoolHistory, renderPools } from "./pools.js";
import { renderSummary } from "./summary.js";

const MIN_POLL_DELAY_MS = 1000;
// A large fleet is listed less often.
const SERVER_POLL_DELAY_MS_PER_SERVER = 0.25;
const REQUEST_TIMEOUT_MS = 30e3;

let pools = [];
let servers = [];
let selectedPoolName = null;
const errorsByResource = new Map();

function showLogin(isVisible) {
  getElement("login").hidden = !isVisible;
  getElement("dashboard").hidden = isVisible;
}

function setToken(token) {
  sessionStorage.setItem("token", token.trim());
  errorsByResource.clear();
  showLogin(false);
}

// Returns the document, or null after showing the error.
async function fetchDocument(path) {
  const token = sessionStorage.getItem("token");
  if (token === null) return null;
  const resource = path.split("/").at(-1);
  try {
    const response = await fetch(`api/v1/${path}`, {
      headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      showLogin(true);
      throw new Error("the token is not valid");
    }
    const body = await response.json();
    if (!response.ok) throw new Error(body.error.message);
    errorsByResource.delete(resource);
    return body;
  } catch (error) {
    errorsByResource.set(resource, error.message);
    return null;
  } finally {
    getElement("error").hidden = errorsByResource.size === 0;
    getElement("error").textContent = `Cannot update: ${[...new Set(errorsByResource.values())].join("; ")}`;
  }
}

function renderFleet() {
  renderHeatMap(servers, new Set(pools.find((pool) => pool.name === selectedPoolName)?.members));
}

async function refreshServers() {
  servers = (await fetchDocument("servers")) ?? servers;
  renderFleet();
}

async function refreshCluster() {
  const cluster = await fetchDocument("cluster");
  if (cluster === null) return;
  pools = cluster.pools;
  recordPoolHistory(pools);
  if (selectedPoolName !== null && !pools.some((pool) => pool.name === selectedPoolName)) selectPool(null);
  renderSummary(cluster);
  renderPools(pools, selectedPoolName);
  renderMoves(pools);
  getElement("update-time").textContent = `Updated ${new Date().toLocaleTimeString()}`;
}

async function refreshEvents() {
  const poolName = selectedPoolName;
  const events = poolName === null ? [] : await fetchDocument(`pools/${poolName}/events`);
  if (poolName === null) errorsByResource.delete("events");
  if (poolName === selectedPoolName) renderEvents(poolName, events ?? []);
}

function selectPool(poolName) {
  selectedPoolName = poolName;
  renderPools(pools, selectedPoolName);
  renderFleet();
  refreshEvents();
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
  const poolName = event.target.closest("tr.pool")?.dataset.pool;
  if (poolName) selectPool(poolName === selectedPoolName ? null : poolName);
};
getElement("pool-filter").oninput = () => renderPools(pools, selectedPoolName);
getElement("heat-metric").onchange = renderFleet;
addEventListener("resize", renderFleet);
addEventListener("hashchange", readTokenFromUrl);

readTokenFromUrl();
showLogin(sessionStorage.getItem("token") === null);
pollForever(refreshCluster);
pollForever(refreshEvents);
pollForever(refreshServers, () => servers.length * SERVER_POLL_DELAY_MS_PER_SERVER);
