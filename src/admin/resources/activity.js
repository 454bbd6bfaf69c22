// The moves in progress, and the event log of the selected pool.

import {
  createBar, createElement, createEntry, formatDuration, formatPlural, formatSize, getElement, getFraction, setKey,
} from "./elements.js";
import { updateChildren } from "./update.js";

const MAX_ENTRY_COUNT = 6;

function createMoveEntry(move) {
  const timeLeft = move.remaining_ms === null ? "" : `, ${formatDuration(move.remaining_ms)}`;
  const entry = createEntry(`${move.poolName}, shard ${move.shard_index}`,
    `${formatSize(move.remaining_bytes)}${timeLeft} left`,
    createBar(getFraction(move.copied_bytes, move.copied_bytes + move.remaining_bytes)),
    createElement("small", "", `${move.sources.join(", ") || "none"} → ${move.destinations.join(", ") || "none"}`));
  entry.title = move.reason;
  return setKey(entry, `${move.poolName}/${move.shard_index}`);
}

function describeAbsentMoves(pools) {
  return pools.some((pool) => pool.manager === null) ? "Unknown without a manager" : "No data is moving";
}

// `pools` is null if their state is unknown.
export function renderMoves(pools) {
  if (pools === null) {
    updateChildren(getElement("repair-summary"), "Unknown");
    updateChildren(getElement("moves"));
    return;
  }
  const moves = pools.flatMap((pool) => (pool.moves ?? []).map((move) => ({ poolName: pool.name, ...move })));
  const moveCount = pools.reduce((sum, pool) => sum + (pool.move_count ?? 0), 0);
  const remainingBytes = moves.reduce((sum, move) => sum + move.remaining_bytes, 0);
  const isCopying = (move) => move.copied_bytes > 0 && move.remaining_bytes > 0;
  moves.sort((left, right) => isCopying(right) - isCopying(left));
  updateChildren(getElement("repair-summary"), moveCount > 0
    ? `${formatPlural(moveCount, "move")}, ${formatSize(remainingBytes)} to copy`
    : describeAbsentMoves(pools));
  updateChildren(getElement("moves"), ...moves.slice(0, MAX_ENTRY_COUNT).map(createMoveEntry));
}

function createEventEntry(event) {
  const bids = event.bids.map((bid) => `${bid.server} at ${Number(bid.price).toPrecision(3)}${bid.won ? " (won)" : ""}`);
  const entry = createEntry(event.kind.replaceAll("_", " "), new Date(event.time).toLocaleTimeString(), event.message,
    createElement("small", "", bids.length > 0 ? `Bids: ${bids.join(", ")}` : ""));
  return setKey(entry, event.sequence);
}

// A null `poolName` hides the log.
export function renderEvents(poolName, events, errorMessage = null) {
  getElement("event-card").hidden = poolName === null;
  updateChildren(getElement("event-title"), `Events of ${poolName}`);
  const notes = errorMessage === null ? [] : [createElement("li", "degraded", `Cannot read the events: ${errorMessage}`)];
  updateChildren(getElement("events"), ...notes, ...events.slice(-MAX_ENTRY_COUNT).reverse().map(createEventEntry));
}
