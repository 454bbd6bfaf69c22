// The health badge and the summary cards.

import {
  createBar, createElement, formatCount, formatPercentage, formatPlural, formatSize, getElement, getFraction,
} from "./elements.js";
import { updateChildren } from "./update.js";

const FAULTY_SERVER_STATES = ["down", "unknown", "stalled", "cloned", "slow"];

function createCard(title, value, valueClass, ...details) {
  return createElement("div", "card", createElement("span", "muted", title), createElement("strong", valueClass, value),
    ...details);
}

function createStateCard(title, counts, ...notes) {
  const [[normalState, normalCount], ...otherStates] = Object.entries(counts);
  const total = Object.values(counts).reduce((sum, count) => sum + count);
  const exceptions = otherStates.filter(([, count]) => count).map(([state, count]) => `${formatCount(count)} ${state}`);
  return createCard(title, total > 0 ? `${formatCount(normalCount)} ${normalState}` : "None", "",
    createBar(getFraction(normalCount, total)),
    createElement("small", "", [...exceptions, ...notes].join(", ") || (total > 0 ? `of ${formatCount(total)}` : "")));
}

function createResourceCard(title, granted, usable, formatAmount) {
  const fraction = getFraction(granted, usable);
  return createCard(title, formatPercentage(fraction), "", createBar(fraction),
    createElement("small", "", `${formatAmount(granted)} of ${formatAmount(usable)}`));
}

function createHeadroomCard({ largest_rack_loss: { rack, absorbable, shortfalls }, pool_counts: poolCounts }) {
  const createVerdict = (verdict, className, details) =>
    createCard("Headroom for a rack loss", verdict, className, createElement("small", "", details));
  if (Object.values(poolCounts).every((count) => count === 0)) return createVerdict("Not needed", "", "There are no pools.");
  if (absorbable === null) return createVerdict("?", "", "Some servers do not answer.");
  if (!absorbable) {
    return createVerdict("Insufficient", "degraded", `Without ${rack}, the fleet is short of ${shortfalls.join(" and ")}.`);
  }
  return poolCounts.unavailable > 0
    ? createVerdict("Partial", "degraded", "The other racks have room, but that restores no unavailable pool.")
    : createVerdict("Sufficient", "healthy", `The other racks have room for all copies in ${rack}.`);
}

// Returns texts such as "3 servers down" for those of `states` that occur.
function describeFaults(noun, counts, states) {
  return states.filter((state) => counts[state] > 0).map((state) => `${formatPlural(counts[state], noun)} ${state}`);
}

function renderHealth(faults, isOutage) {
  const text = faults.join(", ") || "healthy";
  getElement("health").className = `badge ${isOutage ? "unavailable" : faults.length > 0 ? "degraded" : "healthy"}`;
  updateChildren(getElement("health"), text);
  document.title = document.hidden ? "fedpool" : `fedpool: ${text}`;
}

// For a status that is missing or too old. The list of the servers does not need the directory, so it may be current.
export function renderUnknownSummary(servers) {
  const serverCounts = { up: 0 };
  for (const { state } of servers) serverCounts[state] = (serverCounts[state] ?? 0) + 1;
  const areServersKnown = servers.some((server) => server.state !== "unknown");
  renderHealth(["state unknown", ...describeFaults("server", serverCounts, ["down"])], true);
  const createUnknownCard = (title) => createCard(title, "?", "");
  updateChildren(getElement("summary"),
    areServersKnown ? createStateCard("Servers", serverCounts) : createUnknownCard("Servers"),
    ...["Pools", "Capacity granted", "IOPS granted", "Headroom for a rack loss"].map(createUnknownCard),
  );
}

export function renderSummary(cluster) {
  const { granted, usable, pool_counts: poolCounts, server_counts: serverCounts } = cluster;
  renderHealth([
    ...describeFaults("pool", poolCounts, ["unavailable", "degraded"]),
    ...(cluster.is_pool_list_outdated ? ["directory unavailable"] : []),
    ...describeFaults("server", serverCounts, FAULTY_SERVER_STATES),
  ], poolCounts.unavailable > 0 || cluster.is_pool_list_outdated);
  const runningMaintenanceCount = cluster.maintenance_count - serverCounts.maintenance;
  updateChildren(getElement("summary"),
    createStateCard(`Servers in ${formatPlural(cluster.racks.length, "rack")}`, serverCounts,
      ...(runningMaintenanceCount > 0 ? [`${formatCount(runningMaintenanceCount)} running in maintenance`] : [])),
    createStateCard("Pools", poolCounts),
    createResourceCard("Capacity granted", granted.capacity_bytes, usable.capacity_bytes, formatSize),
    createResourceCard("IOPS granted", granted.iops, usable.iops, formatCount),
    createHeadroomCard(cluster),
  );
}
