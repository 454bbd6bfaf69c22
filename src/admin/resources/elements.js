// DOM construction and number formats. Text is only ever inserted as text nodes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Gives `element` an identity for updateChildren().
export function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

export function createEntry(title, note, ...details) {
  const heading = createElement("div", "split", createElement("strong", "", title), createElement("small", "", note));
  return createElement("li", "", heading, ...details);
}

export function createBar(fraction) {
  const fill = createElement("div", "");
  fill.style.width = formatPercentage(Math.min(1, fraction));
  return createElement("div", "bar", fill);
}

export const getFraction = (part, total) => (total > 0 ? part / total : 0);
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatPercentage = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatPlural = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

// `units` holds [scale, name] pairs by increasing scale.
function formatScaled(value, units) {
  const [scale, name] = units.findLast(([unitScale]) => value >= unitScale) ?? units[0];
  const scaled = value / scale;
  return `${scaled >= 100 ? Math.round(scaled) : Number(scaled.toPrecision(3))} ${name}`;
}

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].map((name, index) => [1024 ** index, name]);
const DURATION_UNITS = [[1, "ms"], [1e3, "s"], [60e3, "min"], [3600e3, "h"]];

export const formatSize = (bytes) => formatScaled(bytes, SIZE_UNITS);
export const formatDuration = (milliseconds) => formatScaled(milliseconds, DURATION_UNITS);
