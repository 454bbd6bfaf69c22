// The pool table, with each pool's delivered IOPS and p99 against its target over time.

import {
  compareNames, createElement, formatCount, formatDuration, formatPlural, formatSize, getElement,
} from "./elements.js";

const MAX_ROW_COUNT = 25;
const HISTORY_DURATION_MS = 300e3;
const CHART_WIDTH = 170;
const CHART_HEIGHT = 30;
const STATE_RANKS = { unavailable: 0, degraded: 1, healthy: 2 };

let historyByPool = new Map();

export function recordPoolHistory(pools) {
  const time = performance.now();
  historyByPool = new Map(pools.map((pool) => {
    const history = historyByPool.get(pool.name) ?? [];
    // Without a manager, the charts hold the last known values.
    history.push({ iops: 0, p99_ms: 0, ...history.at(-1), ...pool.delivered, time });
    while (history[0].time < time - HISTORY_DURATION_MS) history.shift();
    return [pool.name, history];
  }));
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

const getTimeSpan = (history) => history.at(-1).time - history[0].time;

function createChart(pool, field) {
  const history = historyByPool.get(pool.name);
  const target = pool.target[field];
  const maximum = Math.max(target, ...history.map((sample) => sample[field])) || 1;
  const getY = (value) => CHART_HEIGHT * (1 - value / maximum);
  const points = history.map((sample) =>
    [CHART_WIDTH * (1 - (history.at(-1).time - sample.time) / (getTimeSpan(history) || 1)), getY(sample[field])]);
  const isMissed = field === "p99_ms" && pool.delivered?.[field] > target;
  return createShape("svg", { class: isMissed ? "chart missed" : "chart", width: CHART_WIDTH, height: CHART_HEIGHT },
    createShape("polygon", { points: [[points[0][0], CHART_HEIGHT], ...points, [CHART_WIDTH, CHART_HEIGHT]].join(" ") }),
    createShape("line", { x1: 0, x2: CHART_WIDTH, y1: getY(target), y2: getY(target) }),
    createShape("polyline", { points: points.join(" ") }));
}

function createRows(pool, isSelected) {
  const { target, delivered } = pool;
  const createNote = (text) => createElement("small", "", text);
  const formatMeasurement = (formatValue) => (pool.manager === null ? "?" : formatValue());
  const cells = [
    [createElement("button", "", pool.name)],
    [createElement("span", `badge ${pool.state}`, pool.state)],
    [`${formatMeasurement(() => pool.min_copy_count)} of ${target.copies}`],
    [formatMeasurement(() => formatSize(pool.used_bytes)), createNote(`of ${formatSize(target.capacity_bytes)}`)],
    [createChart(pool, "iops")],
    [formatMeasurement(() => formatCount(delivered.iops)), createNote(`of ${formatCount(target.iops)}`)],
    [createChart(pool, "p99_ms")],
    [formatMeasurement(() => delivered.p99_ms ? formatDuration(delivered.p99_ms) : "idle"),
      createNote(`of ${formatDuration(target.p99_ms)}`)],
  ];
  const row = createElement("tr", isSelected ? "pool selected" : "pool",
    ...cells.map((children) => createElement("td", "", ...children)));
  row.dataset.pool = pool.name;
  const reasonRows = [...pool.reasons, ...pool.warnings].map((reason) =>
    createElement("tr", "reason degraded", Object.assign(createElement("td", "", reason), { colSpan: cells.length })));
  return [row, ...reasonRows];
}

function describeRows(poolCount, matches) {
  if (poolCount === 0) return "There are no pools yet. Create one with 'fedpool pool create'.";
  if (matches.length === 0) return "No pool matches the filter.";
  const timeSpan = formatDuration(1e3 * Math.ceil(getTimeSpan(historyByPool.get(matches[0].name)) / 1e3 + 0.001));
  return `${Math.min(MAX_ROW_COUNT, matches.length)} of ${formatPlural(poolCount, "pool")}, least healthy first, ` +
    `over the last ${timeSpan}. Select a pool to see its servers and events.`;
}

export function renderPools(pools, selectedName) {
  const filter = getElement("pool-filter").value.trim().toLowerCase();
  const matches = pools.filter((pool) => pool.name.toLowerCase().includes(filter) || pool.state === filter);
  matches.sort((left, right) => STATE_RANKS[left.state] - STATE_RANKS[right.state] ||
    right.target.iops - left.target.iops || compareNames(left.name, right.name));
  const body = getElement("pools");
  const focusedName = document.activeElement.closest("tr.pool")?.dataset.pool;
  body.replaceChildren(...matches.slice(0, MAX_ROW_COUNT).flatMap((pool) => createRows(pool, pool.name === selectedName)));
  if (focusedName) body.querySelector(`[data-pool="${CSS.escape(focusedName)}"] button`)?.focus({ preventScroll: true });
  getElement("pool-note").textContent = describeRows(pools.length, matches);
}
