// The pool table, with each pool's delivered IOPS and p99 against its target over time.

import {
  compareNames, createElement, formatCount, formatDuration, formatSize, getElement, setKey,
} from "./elements.js";
import { updateChildren } from "./update.js";

const HISTORY_DURATION_MS = 300e3;
// The chart has a gap where two samples are further apart than this.
const MAX_SAMPLE_INTERVAL_MS = 5e3;
const CHART_WIDTH = 140;
const CHART_HEIGHT = 30;
const STATE_RANKS = { unavailable: 0, degraded: 1, healthy: 2 };

let historyByPool = new Map();

// A sample without values, as of a pool without a manager, is a gap in the charts.
export function recordPoolHistory(pools) {
  const time = performance.now();
  historyByPool = new Map(pools.map((pool) => {
    const history = historyByPool.get(pool.name) ?? [];
    if (time > history.at(-1)?.time + MAX_SAMPLE_INTERVAL_MS) history.push({ time });
    history.push({ ...pool.delivered, time });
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

// Returns the runs of consecutive samples that have `field`.
function splitAtGaps(history, field) {
  const runs = [[]];
  for (const sample of history) {
    if (field in sample) runs.at(-1).push(sample);
    else runs.push([]);
  }
  return runs.filter((run) => run.length > 0);
}

const isP99Missed = (pool) => pool.delivered?.p99_ms > pool.target.p99_ms;

function createChart(pool, field) {
  const history = historyByPool.get(pool.name);
  const target = pool.target[field];
  const maximum = Math.max(target, ...history.map((sample) => sample[field] ?? 0)) || 1;
  const getX = (time) => CHART_WIDTH * (1 - (history.at(-1).time - time) / (getTimeSpan(history) || 1));
  const getY = (value) => CHART_HEIGHT * (1 - value / maximum);
  const shapes = splitAtGaps(history, field).flatMap((samples) => {
    const points = samples.map((sample) => [getX(sample.time), getY(sample[field])]);
    const area = [[points[0][0], CHART_HEIGHT], ...points, [points.at(-1)[0], CHART_HEIGHT]];
    // With its first point repeated, a single sample is drawn as a dot.
    return [createShape("polygon", { points: area.join(" ") }),
      createShape("polyline", { points: [points[0], ...points].join(" ") })];
  });
  const isMissed = field === "p99_ms" && isP99Missed(pool);
  return createShape("svg", { class: isMissed ? "chart missed" : "chart", width: CHART_WIDTH, height: CHART_HEIGHT },
    createShape("line", { x1: 0, x2: CHART_WIDTH, y1: getY(target), y2: getY(target) }), ...shapes);
}

function createRows(pool, isSelected) {
  const { target, delivered } = pool;
  const createNote = (text) => createElement("small", "", text);
  const formatMeasurement = (formatValue) => (pool.manager === null ? "?" : formatValue());
  const formatIops = () =>
    delivered.is_waiting ? createElement("strong", "unavailable", "waiting") : formatCount(delivered.iops);
  const formatP99 = () => {
    // The requests of an unavailable pool may not reach its manager.
    if (delivered.p99_ms === 0) return pool.state === "unavailable" ? "?" : "idle";
    const text = formatDuration(delivered.p99_ms);
    return isP99Missed(pool) ? createElement("strong", "unavailable", text) : text;
  };
  const cells = [
    [createElement("button", "", pool.name)],
    [createElement("span", `badge ${pool.state}`, pool.state)],
    [`${formatMeasurement(() => pool.min_copy_count)} of ${target.copies}`],
    [formatMeasurement(() => pool.used_bytes === null ? "?" : formatSize(pool.used_bytes)),
      createNote(`of ${formatSize(target.capacity_bytes)}`)],
    [createChart(pool, "iops")],
    [formatMeasurement(formatIops), createNote(`of ${formatCount(target.iops)}`)],
    [createChart(pool, "p99_ms")],
    [formatMeasurement(formatP99), createNote(`of ${formatDuration(target.p99_ms)}`)],
  ];
  const row = createElement("tr", isSelected ? "pool selected" : "pool",
    ...cells.map((children) => createElement("td", "", ...children)));
  const reasonRows = [...pool.reasons, ...pool.warnings].map((reason) =>
    createElement("tr", "reason degraded", Object.assign(createElement("td", "", reason), { colSpan: cells.length })));
  return [row, ...reasonRows].map((element) => setKey(element, pool.name));
}

function describeRows(poolCount, page) {
  if (poolCount === 0) return "There are no pools yet. Create one with 'fedpool pool create'.";
  if (page.length === 0) return "No pool matches the filter.";
  const timeSpan = formatDuration(1e3 * Math.ceil(getTimeSpan(historyByPool.get(page[0].name)) / 1e3 + 0.001));
  return `Least healthy first, over the last ${timeSpan}. Select a pool to see its servers and events.`;
}

const comparePools = (left, right) => STATE_RANKS[left.state] - STATE_RANKS[right.state] ||
  (right.warnings.length > 0) - (left.warnings.length > 0) || right.target.iops - left.target.iops ||
  compareNames(left.name, right.name);

export const renderUnknownPools = () => updateChildren(getElement("pool-note"), "The pools are unknown.");

export function renderPools(list, pools, selectedName) {
  const page = list.selectPage(list.findMatches(pools, comparePools));
  updateChildren(getElement("pools"), ...page.flatMap((pool) => createRows(pool, pool.name === selectedName)));
  updateChildren(getElement("pool-note"), describeRows(pools.length, page));
}
