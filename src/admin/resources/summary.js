// The health badge and the summary cards.

import {
  createBar, createElement, formatCount, formatPercentage, formatPlural, formatSize, getElement, getFraction,
} from "./elements.js";
import { updateChildren } from "./update.js";

function createCard(title, value, valueClass, ...details) {
  return createElement("div", "card", createElement("span", "muted", title), createElement("strong", valueClass, value),
    ...details);
}

function createStateCard(title, counts) {
  const [[normalState, normalCount], ...otherStates] = Object.entries(counts);
  const total = Object.values(counts).reduce((sum, count) => sum + count);
  const exceptions = otherStates.filter(([, count]) => count).map(([state, count]) => `${formatCount(count)} ${state}`);
  return createCard(title, `${formatCount(normalCount)} ${normalState}`, "", createBar(getFraction(normalCount, total)),
    createElement("small", "", exceptions.join(", ") || `of ${formatCount(total)}`));
}

function createResourceCard(title, granted, usable, formatAmount) {
  const fraction = getFraction(granted, usable);
  return createCard(title, formatPercentage(fraction), "", createBar(fraction),
    createElement("small", "", `${formatAmount(granted)} of ${formatAmount(usable)}`));
}

function createHeadroomCard({ rack, absorbable, shortfalls }) {
  const title = "Headroom for a rack loss";
  if (absorbable === null) return createCard(title, "?", "", createElement("small", "", "Some servers do not answer."));
  const details = absorbable
    ? `The other racks have room for all copies in ${rack}.`
    : `Without ${rack}, the fleet is short of ${shortfalls.join(" and ")}.`;
  return createCard(title, absorbable ? "Sufficient" : "Insufficient",
    absorbable ? "healthy" : "degraded", createElement("small", "", details));
}

function renderHealth(text, className) {
  getElement("health").className = `badge ${className}`;
  updateChildren(getElement("health"), text);
  document.title = document.hidden ? "fedpool" : `fedpool: ${text}`;
}

// `servers` is null unless their list is current.
export function renderUnknownSummary(servers) {
  renderHealth("state unknown", "unavailable");
  const serverCounts = { up: 0 };
  for (const { state } of servers ?? []) serverCounts[state] = (serverCounts[state] ?? 0) + 1;
  const createUnknownCard = (title) => createCard(title, "?", "");
  updateChildren(getElement("summary"),
    servers === null ? createUnknownCard("Servers") : createStateCard("Servers", serverCounts),
    ...["Pools", "Capacity granted", "IOPS granted", "Headroom for a rack loss"].map(createUnknownCard),
  );
}

export function renderSummary(cluster) {
  const { granted, usable, pool_counts: poolCounts } = cluster;
  const worstState = ["unavailable", "degraded"].find((state) => poolCounts[state] > 0);
  const health = worstState ? `${formatPlural(poolCounts[worstState], "pool")} ${worstState}` : "healthy";
  renderHealth(health, worstState ?? "healthy");
  updateChildren(getElement("summary"),
    createStateCard(`Servers in ${formatPlural(cluster.racks.length, "rack")}`, cluster.server_counts),
    createStateCard("Pools", poolCounts),
    createResourceCard("Capacity granted", granted.capacity_bytes, usable.capacity_bytes, formatSize),
    createResourceCard("IOPS granted", granted.iops, usable.iops, formatCount),
    createHeadroomCard(cluster.largest_rack_loss),
  );
}
