// DOM and number helpers. Strings always become text nodes, so names are never parsed as markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

function createSvgText(x, y, anchor, text, className = "") {
  return createSvgElement("text", { x, y, "text-anchor": anchor, class: className }, text);
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

/** Each entry has a `label` and a `color`, which names a CSS variable. */
function createLegend(entries) {
  const items = entries.map(({ label, color }) =>
    createElement("span", {}, createElement("i", { style: `background: var(--${color})` }), label),
  );
  return createElement("div", { class: "legend" }, ...items);
}

function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** `noun` is singular. */
function formatNounCount(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

function formatQuantity(value, unit) {
  if (value === null) return "none";
  const digits = value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 1 };
  return `${value.toLocaleString("en-US", digits)} ${unit}`;
}

function formatSeconds(seconds) {
  return formatQuantity(seconds, "s");
}

function formatNanoseconds(nanoseconds) {
  if (nanoseconds >= 1e9) return formatSeconds(nanoseconds / 1e9);
  if (nanoseconds >= 1e6) return formatQuantity(nanoseconds / 1e6, "ms");
  if (nanoseconds >= 1e3) return formatQuantity(nanoseconds / 1e3, "µs");
  return formatQuantity(nanoseconds, "ns");
}

function formatFrequency(ppb) {
  return ppb >= 1e3 ? formatQuantity(ppb / 1e3, "ppm") : formatQuantity(ppb, "ppb");
}

/** Rounds down, so that only a ratio of 1 reads as 100%. */
function formatPercent(ratio) {
  return ratio === null ? "none" : `${Math.floor(ratio * 1e5) / 1e3}%`;
}
