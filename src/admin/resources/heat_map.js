// One canvas per rack and one cell per server, so that the number of elements does not grow with the servers.

import { compareNames, createElement, formatPercentage, getElement, setKey } from "./elements.js";
import { SERVER_METRICS, describeServer, getServerGroup } from "./servers.js";
import { updateChildren } from "./update.js";

const MIN_RACK_WIDTH = 100;
const MAX_RACK_WIDTH = 200;
const MIN_CELL_SIZE = 4;
const MAX_CELL_SIZE = 40;
const MIN_COLUMN_COUNT = 3;
const RACK_GAP = 18;
const COLOR_STEP_COUNT = 20;

let serversByRack = new Map();
let grid = null;
let pointer = null; // The latest pointer event over the map.

const clampValue = (value, minimum, maximum) => Math.min(maximum, Math.max(minimum, value));

// Returns a function from a server to its color.
function createColorScale(getMetric) {
  const style = getComputedStyle(document.documentElement);
  const [low, high, draining, drained, unknown, down, impaired] =
    ["heat-low", "heat-high", "draining", "drained", "unknown", "down", "impaired"]
      .map((name) => style.getPropertyValue(`--${name}`));
  const stateColors = { draining, drained, unknown, down, maintenance: drained };
  const steps = Array.from({ length: COLOR_STEP_COUNT + 1 },
    (_, step) => `color-mix(in srgb, ${high} ${formatPercentage(step / COLOR_STEP_COUNT)}, ${low})`);
  return (server) => getServerGroup(server) === "up"
    ? steps[Math.round(COLOR_STEP_COUNT * Math.min(1, getMetric(server)))]
    : stateColors[getServerGroup(server)] ?? impaired;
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

function findServerAt({ clientX, clientY }) {
  const canvas = document.elementFromPoint(clientX, clientY);
  if (canvas?.tagName !== "CANVAS") return null;
  const { left, top } = canvas.getBoundingClientRect();
  const [column, row] = [clientX - left, clientY - top].map((offset) => Math.floor(offset / grid.cellSize));
  return serversByRack.get(canvas.parentElement.dataset.key)[row * grid.columnCount + column];
}

function renderTooltip() {
  const tooltip = getElement("tooltip");
  const server = pointer && findServerAt(pointer);
  tooltip.hidden = !server;
  if (!server) return;
  tooltip.textContent = [`${server.name} (${server.state})`, ...describeServer(server)].join("\n");
  tooltip.style.left = `${Math.min(pointer.clientX + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
  tooltip.style.top = `${Math.min(pointer.clientY + 14, innerHeight - tooltip.offsetHeight)}px`;
}

export function handlePointerEvent(event) {
  pointer = event.type === "pointerleave" ? null : event;
  renderTooltip();
}

function createRack([name, servers]) {
  const canvas = createElement("canvas", "");
  canvas.width = grid.columnCount * grid.cellSize * devicePixelRatio;
  canvas.height = Math.ceil(servers.length / grid.columnCount) * grid.cellSize * devicePixelRatio;
  canvas.style.width = `${grid.columnCount * grid.cellSize}px`;
  const [downCount, unknownCount] =
    ["down", "unknown"].map((state) => servers.filter((server) => server.state === state).length);
  const runningCount = unknownCount > 0 ? "?" : servers.length - downCount;
  const count = downCount + unknownCount > 0
    ? createElement("strong", downCount > 0 ? "unavailable" : "degraded", `${runningCount}/${servers.length}`)
    : createElement("small", "", `${servers.length}`);
  const caption = createElement("figcaption", "split", createElement("span", "", name), count);
  caption.title = `${name}: ${downCount} of ${servers.length} servers down, ${unknownCount} unknown`;
  return setKey(createElement("figure", "", canvas, caption), name);
}

function drawRack(canvas, servers, getColor, highlightedNames) {
  const { cellSize, columnCount } = grid;
  const context = canvas.getContext("2d");
  context.reset();
  context.scale(devicePixelRatio, devicePixelRatio);
  const gap = Math.ceil(cellSize / 12);
  servers.forEach((server, index) => {
    context.fillStyle = getColor(server);
    context.globalAlpha = highlightedNames === null || highlightedNames.has(server.name) ? 1 : 0.12;
    context.beginPath();
    context.roundRect((index % columnCount) * cellSize, Math.floor(index / columnCount) * cellSize,
      cellSize - gap, cellSize - gap, Math.floor(cellSize / 8));
    context.fill();
  });
}

// Unless `highlightedNames` is null, the other servers are dimmed.
export function renderHeatMap(servers, highlightedNames) {
  const container = getElement("racks");
  serversByRack = Map.groupBy(servers, (server) => server.rack);
  const racks = [...serversByRack].sort(([left], [right]) => compareNames(left, right));
  grid = chooseGrid(racks, container.clientWidth);
  updateChildren(container, ...racks.map(createRack));
  const getColor = createColorScale(SERVER_METRICS[getElement("heat-metric").value]);
  racks.forEach(([, rackServers], index) => {
    rackServers.sort((left, right) => compareNames(left.name, right.name));
    drawRack(container.children[index].querySelector("canvas"), rackServers, getColor, highlightedNames);
  });
  renderTooltip();
}
