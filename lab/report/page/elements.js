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

/**
 * Returns an element that shows the text of one of `positions`, each an {x, y, getText}. The
 * pointer or the keyboard selects the position, and `cursor` marks it in `svg`.
 */
function createReadout(svg, cursor, positions) {
  const readout = createElement("small", { class: "readout", "aria-live": "polite" });
  if (positions.length === 0) return readout;
  let selectedIndex = Number(svg.dataset.selectedIndex ?? 0);
  const selectPosition = (index) => {
    selectedIndex = Math.max(0, Math.min(positions.length - 1, index));
    svg.dataset.selectedIndex = selectedIndex;
    const { x, y, getText } = positions[selectedIndex];
    populateElement(cursor, { class: "cursor", transform: `translate(${x} ${y})` }, []);
    svg.append(cursor);
    readout.textContent = getText();
  };
  const selectNearestPosition = ({ clientX, clientY }) => {
    const { left, top } = svg.getBoundingClientRect();
    const distances = positions.map(({ x, y }) => Math.hypot(left + x - clientX, top + y - clientY));
    selectPosition(distances.indexOf(Math.min(...distances)));
  };
  const pageSize = Math.ceil(positions.length / 10);
  const steps = { ArrowLeft: -1, ArrowRight: 1, PageUp: -pageSize, PageDown: pageSize };
  Object.assign(steps, { Home: -Infinity, End: Infinity });
  const label = `${svg.getAttribute("aria-label")}. The left and right arrow keys read values.`;
  populateElement(svg, { tabindex: 0, "aria-label": label }, []);
  svg.addEventListener("pointermove", selectNearestPosition);
  svg.addEventListener("pointerdown", selectNearestPosition);
  svg.addEventListener("focus", () => selectPosition(selectedIndex));
  svg.addEventListener("keydown", (event) => {
    // Alt with an arrow key is the browser's Back or Forward.
    if (!(event.key in steps) || event.altKey || event.metaKey) return;
    event.preventDefault();
    selectPosition(selectedIndex + steps[event.key]);
  });
  return readout;
}

/** Removes each label of the attached `svg` that overlaps an earlier one. */
function removeCollidingLabels(svg) {
  const minGap = 4;
  const labels = [...svg.querySelectorAll("text")];
  const boxes = labels.map((label) => label.getBoundingClientRect());
  const keptBoxes = [];
  boxes.forEach((box, index) => {
    const overlapsBox = (other) =>
      box.left < other.right + minGap &&
      other.left < box.right + minGap &&
      box.top < other.bottom &&
      other.top < box.bottom;
    if (keptBoxes.some(overlapsBox)) labels[index].remove();
    else keptBoxes.push(box);
  });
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

/** Rounds a fraction to 6 significant digits, and leaves any other value of a scenario key. */
function formatParameter(value) {
  const isFraction = typeof value === "number" && !Number.isInteger(value);
  return String(isFraction ? Number(value.toPrecision(6)) : value);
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
