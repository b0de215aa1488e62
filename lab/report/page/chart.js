// SVG line charts. An axis has a `label`, `ticks`, `format` and `toFraction`.

const CHART_MARGIN = { left: 56, right: 20, top: 20, bottom: 22 };
const MAX_TICK_COUNT = 9;
const MIN_TICK_SPACING = 45;

function createLinearAxis(label, maximum, format, minimumStep = 0) {
  const limit = maximum > 0 ? maximum : 1;
  const magnitude = 10 ** Math.floor(Math.log10(limit / MAX_TICK_COUNT));
  const factor = [1, 2, 5, 10].find((value) => value * magnitude * MAX_TICK_COUNT >= limit);
  const step = Math.max(minimumStep, factor * magnitude);
  const ticks = Array.from({ length: Math.floor(limit / step) + 1 }, (_, index) => index * step);
  return { label, ticks, format, toFraction: (value) => value / limit };
}

/** Returns an axis of whole decades that covers `values`, and starts at `floor` or above. */
function createLogAxis(label, values, floor, format) {
  const low = Math.floor(Math.log10(Math.max(floor, Math.min(...values))));
  const high = Math.max(low + 1, Math.ceil(Math.log10(Math.max(...values))));
  const ticks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
  return { label, ticks, format, toFraction: (value) => (Math.log10(value) - low) / (high - low) };
}

class Chart {
  constructor(containerId, height, xAxis, yAxis) {
    this.container = document.getElementById(containerId);
    const width = this.container.clientWidth;
    this.xAxis = xAxis;
    this.yAxis = yAxis;
    this.left = CHART_MARGIN.left;
    this.right = width - CHART_MARGIN.right;
    this.top = CHART_MARGIN.top;
    this.bottom = height - CHART_MARGIN.bottom;
    this.series = [];
    this.markers = [];
    const description = `${yAxis.label} by ${xAxis.label}`;
    this.svg = createSvgElement("svg", { width, height, role: "img", "aria-label": description });
    this.drawAxes();
  }

  toX(value) {
    return this.left + Math.min(1, this.xAxis.toFraction(value)) * (this.right - this.left);
  }

  toY(value) {
    return this.bottom - Math.max(0, this.yAxis.toFraction(value)) * (this.bottom - this.top);
  }

  drawHorizontalLine(y, className) {
    const attributes = { x1: this.left, x2: this.right, y1: y, y2: y, class: className };
    this.svg.append(createSvgElement("line", attributes));
  }

  drawVerticalLine(x, className) {
    const attributes = { x1: x, x2: x, y1: this.top, y2: this.bottom, class: className };
    this.svg.append(createSvgElement("line", attributes));
  }

  drawAxes() {
    const { ticks } = this.xAxis;
    const stride = Math.ceil((MIN_TICK_SPACING * ticks.length) / (this.right - this.left));
    for (const tick of ticks.filter((_, index) => index % stride === 0)) {
      const x = this.toX(tick);
      this.drawVerticalLine(x, "grid-line");
      this.svg.append(createSvgText(x, this.bottom + 18, "middle", this.xAxis.format(tick)));
    }
    for (const tick of this.yAxis.ticks) {
      const y = this.toY(tick);
      this.drawHorizontalLine(y, "grid-line");
      this.svg.append(createSvgText(this.left - 6, y + 4, "end", this.yAxis.format(tick)));
    }
  }

  /** `anchor` is "start" or "end". */
  drawLimit(value, label, anchor) {
    const y = this.toY(value);
    this.drawHorizontalLine(y, "limit");
    const text = `${label} ${this.yAxis.format(value)}`;
    const x = anchor === "start" ? this.left + 4 : this.right - 4;
    this.svg.append(createSvgText(x, y - 4, anchor, text, "limit-label"));
  }

  drawSpan(start, end, className) {
    const x = this.toX(start);
    const size = { width: this.toX(end) - x, height: this.bottom - this.top };
    this.svg.append(createSvgElement("rect", { x, y: this.top, ...size, class: className }));
  }

  drawWarmup(end) {
    if (end === 0) return;
    this.drawSpan(0, end, "warmup");
    this.svg.append(createSvgText(this.toX(end) - 4, this.bottom - 5, "end", "warm-up"));
  }

  drawEvents(events) {
    if (events.length > 0) this.markers.push({ label: "fault", color: "event" });
    events.forEach((event, index) => {
      const x = this.toX(event.at_s);
      if (event.undo_s !== null) this.drawSpan(event.at_s, event.undo_s, "event-span");
      this.drawVerticalLine(x, "event-start");
      this.svg.append(createSvgText(x, this.top - 5, "middle", index + 1, "event-number"));
    });
  }

  drawViolations(violations) {
    for (const { promise, node, time_s: seconds, detail } of violations) {
      const tooltip = createSvgElement("title", {}, `${promise} violation, ${node}: ${detail}`);
      const d = `M${this.toX(seconds)},${this.top + 10}l-5,-10h10z`;
      this.svg.append(createSvgElement("path", { d, class: "violation-marker" }, tooltip));
    }
    if (violations.length > 0) this.markers.push({ label: "first violations", color: "fail" });
  }

  /** `points` are [x, y] pairs. An undefined y interrupts the line. */
  drawSeries({ label, color, points, hasMarkers = false }) {
    if (points.length === 0) return;
    this.series.push({ label, color, points });
    let path = "";
    points.forEach(([x, y], index) => {
      if (y === undefined) return;
      const [cx, cy] = [this.toX(x).toFixed(1), this.toY(y).toFixed(1)];
      path += `${points[index - 1]?.[1] === undefined ? "M" : "L"}${cx},${cy}`;
      if (!hasMarkers) return;
      this.svg.append(createSvgElement("circle", { cx, cy, r: 3, fill: `var(--${color})` }));
    });
    const attributes = { d: path, class: "series", stroke: `var(--${color})` };
    this.svg.append(createSvgElement("path", attributes));
  }

  /** Returns the values of all series at `x`. */
  describePosition(x) {
    const values = this.series.flatMap(({ label, points }) =>
      points
        .filter((point) => point[0] === x && point[1] !== undefined)
        .map(([, y]) => `${label} ${this.yAxis.format(y)}`),
    );
    return [`${this.xAxis.label} ${this.xAxis.format(x)}`, ...values].join(" · ");
  }

  /** Takes over the focus and the cursor of the chart that it replaces. */
  attachToPage() {
    const focusedSvg = this.container.querySelector("svg:focus");
    if (focusedSvg) this.svg.dataset.selectedIndex = focusedSvg.dataset.selectedIndex;
    const xValues = new Set(this.series.flatMap(({ points }) => points.map(([x]) => x)));
    const positions = [...xValues]
      .sort((first, second) => first - second)
      .map((x) => ({ x: this.toX(x), y: this.top, getText: () => this.describePosition(x) }));
    const cursor = createSvgElement("line", { y2: this.bottom - this.top });
    const readout = createReadout(this.svg, cursor, positions);
    const legend = createLegend([...this.series, ...this.markers]);
    this.container.replaceChildren(legend, this.svg, readout);
    removeCollidingLabels(this.svg);
    if (focusedSvg) this.svg.focus({ preventScroll: true });
  }
}
