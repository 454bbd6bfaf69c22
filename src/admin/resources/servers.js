// The list of the servers that match the filter, or of those that are not up or are in maintenance.

import {
  compareNames, createElement, createEntry, formatCount, formatDuration, formatPercentage, formatPlural, formatSize,
  getElement, getFraction, setKey,
} from "./elements.js";
import { updateChildren } from "./update.js";

export const SERVER_METRICS = {
  capacity: (server) => getFraction(server.granted.capacity_bytes, server.advertised.capacity_bytes),
  iops: (server) => getFraction(server.granted.iops, server.advertised.iops),
  used: (server) => getFraction(server.used_bytes, server.advertised.capacity_bytes),
};

// A server that still runs in its maintenance window belongs to that group.
export const getServerGroup = (server) => server.state === "up" && server.maintenance_ms > 0 ? "maintenance" : server.state;

export function describeServer(server) {
  const formatMetric = (name) => formatPercentage(SERVER_METRICS[name](server));
  return [
    `${server.rack}, ${server.address}`,
    `${formatSize(server.advertised.capacity_bytes)}: ${formatMetric("capacity")} granted, ${formatMetric("used")} used`,
    `${formatCount(server.advertised.iops)} IOPS: ${formatMetric("iops")} granted`,
    ...(server.maintenance_ms > 0 ? [`Maintenance ends in ${formatDuration(server.maintenance_ms)}`] : []),
  ];
}

function createDrainDetails({ pools, voter_blocked_reason: voterReason }) {
  const usedBytes = pools.reduce((sum, pool) => sum + pool.used_bytes, 0);
  const progress = createElement("small", "", `${formatSize(usedBytes)} of ${formatPlural(pools.length, "pool")} left to move`);
  const blockedPools = pools.filter((pool) => pool.blocked_reason !== null);
  if (blockedPools.length === 0) {
    return voterReason ? [progress, createElement("small", "degraded", `The drain is blocked: ${voterReason}`)] : [progress];
  }
  const [{ name, blocked_reason: reason }] = blockedPools;
  const message = `The drain is blocked for ${formatPlural(blockedPools.length, "pool")}. ${name}: ${reason}`;
  return [progress, createElement("small", "degraded", message)];
}

function createServerEntry(server, drain) {
  const details = describeServer(server).map((line) => createElement("small", "", line));
  if (server.state === "draining" && drain) details.push(...createDrainDetails(drain));
  return setKey(createEntry(server.name, server.state, ...details), server.name);
}

// Returns the servers that match the filter, and those of them on the present page.
export function renderServers(list, servers, drainsByName) {
  const candidates = servers.filter((server) => list.filter !== "" || getServerGroup(server) !== "up");
  const groups = Map.groupBy(candidates, getServerGroup);
  // A failed rack must not push the few servers of another state off the first page.
  const compareGroups = (left, right) => groups.get(left).length - groups.get(right).length || compareNames(left, right);
  const matches = list.findMatches(candidates, (left, right) =>
    compareGroups(getServerGroup(left), getServerGroup(right)) || compareNames(left.name, right.name));
  const page = list.selectPage(matches);
  const entries = page.map((server) => createServerEntry(server, drainsByName.get(server.name)));
  const note = createElement("li", "muted", list.filter === "" ? "All servers are up." : "No server matches the filter.");
  updateChildren(getElement("servers"), ...(entries.length > 0 || servers.length === 0 ? entries : [note]));
  return { matches, page };
}
