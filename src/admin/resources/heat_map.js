// One canvas per rack and one cell per server, so that the number of elements does not grow with the servers.

import {
  compareNames, createElement, formatCount, formatPercentage, formatSize, getElement, getFraction,
} from "./elements.js";

const MIN_RACK_WIDTH = 100;
const MAX_RACK_WIDTH = 200;
const MIN_CELL_SIZE = 4;
const MAX_CELL_SIZE = 40;
const MIN_COLUMN_COUNT = 3;
const RACK_GAP = 18;
const COLOR_STEP_COUNT = 20;

const METRICS = {
  capacity: (server) => getFraction(server.granted.capacity_bytes, server.advertised.capacity_bytes),
  iops: (server) => getFraction(server.granted.iops, server.advertised.iops),
  used: (server) => getFraction(server.used_bytes, server.advertised.capacity_bytes),
};

const clampValue = (value, minimum, maximum) => Math.min(maximum, Math.max(minimum, value));

// Returns a function from a server to its color.
function createColorScale(getMetric) {
  const style = getComputedStyle(document.documentElement);
  const [low, high, draining, drained, down] =
    ["heat-low", "heat-high", "draining", "drained", "down"].map((name) => style.getPropertyValue(`--${name}`));
  const stateColors = { draining, drained, down };
  const steps = Array.from({ length: COLOR_STEP_COUNT + 1 },
    (_, step) => `color-mix(in srgb, ${high} ${formatPercentage(step / COLOR_STEP_COUNT)}, ${low})`);
  return (server) => stateColors[server.state] ?? steps[Math.round(COLOR_STEP_COUNT * Math.min(1, getMetric(server)))];
}

// All racks get the same grid, which is about square for the largest rack.
function chooseGrid(racks, availableWidth) {
  const maxServerCount = Math.max(...racks.map(([, servers]) => servers.length));
  const rackWidth = clampValue((availableWidth + RACK_GAP) / racks.length - RACK_GAP, MIN_RACK_WIDTH, MAX_RACK_WIDTH);
  const sideLength = Math.ceil(Math.sqrt(maxServerCount));
  const cellSize = clampValue(Math.floor(rackWidth / sideLength), MIN_CELL_SIZE, MAX_CELL_SIZE);
  if (cellSize < MAX_CELL_SIZE) return { cellSize, columnCount: sideLength };
  return { cellSize, columnCount: clampValue(maxServerCount, MIN_COLUMN_COUNT, Math.floor(rackWidth / cellSize)) };
}

function showTooltip(event, server) {
  const tooltip = getElement("tooltip");
  tooltip.hidden = !server;
  if (!server) return;
  const formatMetric = (name) => formatPercentage(METRICS[name](server));
  tooltip.textContent = [
    `${server.name} (${server.state})`,
    server.address,
    `${formatSize(server.advertised.capacity_bytes)}: ${formatMetric("capacity")} granted, ${formatMetric("used")} used`,
    `${formatCount(server.advertised.iops)} IOPS: ${formatMetric("iops")} granted`,
  ].join("\n");
  tooltip.style.left = `${Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
  tooltip.style.top = `${Math.min(event.clientY + 14, innerHeight - tooltip.offsetHeight)}px`;
}

function drawRack(servers, { cellSize, columnCount }, getColor, highlightedNames) {
  const canvas = createElement("canvas", "");
  canvas.width = columnCount * cellSize * devicePixelRatio;
  canvas.height = Math.ceil(servers.length / columnCount) * cellSize * devicePixelRatio;
  canvas.style.width = `${columnCount * cellSize}px`;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  const gap = Math.ceil(cellSize / 12);
  servers.forEach((server, index) => {
    context.fillStyle = getColor(server);
    context.globalAlpha = highlightedNames.size === 0 || highlightedNames.has(server.name) ? 1 : 0.12;
    context.beginPath();
    context.roundRect((index % columnCount) * cellSize, Math.floor(index / columnCount) * cellSize,
      cellSize - gap, cellSize - gap, Math.floor(cellSize / 8));
    context.fill();
  });
  canvas.onpointermove = (event) =>
    showTooltip(event, servers[Math.floor(event.offsetY / cellSize) * columnCount + Math.floor(event.offsetX / cellSize)]);
  return canvas;
}

// If `highlightedNames` is not empty, the other servers are dimmed.
export function renderHeatMap(servers, highlightedNames) {
  const container = getElement("racks");
  const racks = [...Map.groupBy(servers, (server) => server.rack)].sort(([left], [right]) => compareNames(left, right));
  const grid = chooseGrid(racks, container.clientWidth);
  const getColor = createColorScale(METRICS[getElement("heat-metric").value]);
  container.onpointerover = container.onpointerleave = (event) => {
    if (event.target.tagName !== "CANVAS") showTooltip(event, null);
  };
  container.replaceChildren(...racks.map(([name, rackServers]) => {
    rackServers.sort((left, right) => compareNames(left.name, right.name));
    const downCount = rackServers.filter((server) => server.state === "down").length;
    const count = downCount > 0
      ? createElement("strong", "unavailable", `${rackServers.length - downCount}/${rackServers.length}`)
      : createElement("small", "", `${rackServers.length}`);
    const caption = createElement("figcaption", "split", createElement("span", "", name), count);
    caption.title = `${name}: ${downCount} of ${rackServers.length} servers down`;
    return createElement("figure", "", caption, drawRack(rackServers, grid, getColor, highlightedNames));
  }));
}
