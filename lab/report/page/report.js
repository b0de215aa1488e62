// Fills the page from the embedded report.

const PROMISE_DESCRIPTIONS = {
  monotonic: "After the first lock, time never steps back",
  slew: "After the first lock, time slews at most 100 ppm",
  bound: "The time error never exceeds the published bound",
  accuracy: "A locked node is within the phase budget",
  loop: "Parent edges never form a cycle",
  traceability: "A locked node traces to the healthy grandmaster that it publishes",
  availability: "A node with a working path locks",
  relock: "A node that lost lock locks again within 30 s of having a working path",
  early_service: "A node serves nothing between its start and its lock",
  recovery: "120 s after the last fault, a node is locked within its bound",
  frequency: "The frequency error never exceeds the published frequency bound",
  announced_class: "A G.8275.1 port announces class 6 only within the phase budget",
  relative_bound: "Neighboring radios never differ by more than their published relative bound",
};
const CONFORMANCE_CHECKS = {
  time_error: ["max|TE|", "G.8271, class 4"],
  filtered_time_error: ["max|TE|, 0.1 Hz filter", "G.8271.2, point D"],
  packet_selected_time_error: ["max|pktSelected2wayTE|", "G.8271.2, point C"],
  mtie: ["MTIE, 0.1 Hz filter", "G.8271.1, point C"],
};

function renderHeader(report) {
  document.title = `${report.scenario}: ${report.verdict} · synctree`;
  document.getElementById("verdict").className = report.verdict;
  setContent("verdict", report.verdict.toUpperCase());
  setContent("scenario-name", report.scenario);
  const facts = [
    `synctree-lab ${report.mode}`,
    formatNounCount(report.grandmaster_count, "grandmaster"),
    formatNounCount(report.relay_count, "relay"),
    formatNounCount(report.radio_count, "radio"),
    ...(report.vendor_radio_count > 0
      ? [formatNounCount(report.vendor_radio_count, "vendor radio")]
      : []),
    `${formatSeconds(report.duration_s)}, metrics from ${formatSeconds(report.warmup_s)}`,
    `${report.timestamping} timestamps`,
    `seed ${report.seed}`,
  ];
  setContent("run-description", facts.join(" · "));
  const warnings = report.broken_limits.map(
    ({ key, declared, worst, cause }) =>
      `Broken limit: ${key} = ${formatParameter(declared)}, ` +
      `but the scenario reaches ${formatParameter(worst)} (${cause})`,
  );
  warnings.push(...report.warnings.map((warning) => `Warning: ${warning}`));
  if (report.void_reason !== null) warnings.unshift(`Void: ${report.void_reason}`);
  setContent("warnings", ...warnings.map((warning) => createElement("li", {}, warning)));
}

function renderMetrics(report) {
  const getWorstNode = (key) => report.worst[key]?.node ?? "";
  const unfinishedCount = report.events.reduce(
    (sum, event) => sum + event.unfinished_relock_count,
    0,
  );
  const metrics = [
    [
      "Worst node error",
      formatNanoseconds(report.max_any_node_error_ns),
      getWorstNode("max_any_node_error_ns"),
    ],
    [
      "Worst radio error",
      formatNanoseconds(report.max_abs_error_ns),
      getWorstNode("max_abs_error_ns"),
    ],
    [
      "Bound, p99",
      formatNanoseconds(report.bound_p99_ns),
      `median ${formatNanoseconds(report.bound_p50_ns)}`,
    ],
    [
      "Locked",
      formatPercent(report.locked_ratio),
      `last first lock ${formatSeconds(report.all_locked_s)}`,
    ],
    [
      "Within TDD budget",
      formatPercent(report.usable_ratio),
      `exchanges ${formatQuantity(report.exchange_ratio, "× radio_rate_hz")}`,
    ],
    [
      "Slowest re-lock",
      formatWaitTime(report.max_relock_s, unfinishedCount > 0),
      unfinishedCount > 0
        ? `${formatCount(unfinishedCount)} unfinished at the end`
        : getWorstNode("max_relock_s"),
    ],
    [
      "Frequency error",
      formatFrequency(report.max_frequency_error_ppb),
      getWorstNode("max_frequency_error_ppb"),
    ],
  ];
  if (report.vendor_radio_count > 0) {
    metrics.push([
      "Worst vendor radio error",
      formatNanoseconds(report.vendor_max_abs_error_ns),
      `${formatPercent(report.vendor_usable_ratio)} at class 6 within TDD budget`,
    ]);
  }
  const cards = metrics.map(([label, value, note]) =>
    createElement(
      "div",
      { class: "metric" },
      createElement("span", {}, label),
      createElement("strong", {}, value),
      createElement("small", {}, note),
    ),
  );
  setContent("metrics", ...cards);
}

function renderPromises(report) {
  const isVoid = report.verdict === "void";
  const cards = Object.entries(report.violations).map(([name, count]) => {
    const [status, text] =
      count > 0 ? ["fail", formatNounCount(count, "violation")] : ["pass", "held"];
    const notes = ["excused", "unavoidable"]
      .filter((key) => report[key][name] > 0)
      .map((key) => createElement("small", {}, `${formatCount(report[key][name])} ${key}`));
    return createElement(
      "div",
      { class: `promise ${isVoid ? "void" : status}` },
      createElement("strong", {}, name),
      createElement("span", {}, isVoid && count === 0 ? "not judged" : text),
      ...notes,
    );
  });
  setContent("promises", ...cards);
  for (const key of ["excused", "unavoidable"]) {
    document.getElementById(`${key}-note`).hidden = !Object.values(report[key]).some(Boolean);
  }
  const definitions = Object.entries(PROMISE_DESCRIPTIONS);
  setContent("promise-definitions", createTable(["Promise", "Meaning"], definitions));
  if (report.first_violations.length === 0) return;
  const rows = listFindings(report)
    .filter((finding) => finding.promise)
    .map(({ promise, time_s: seconds, node, detail }, index) => [
      promise,
      `${seconds.toFixed(3)} s`,
      createViewButton("finding", index, node),
      detail,
    ]);
  setContent("violations", createTable(["First violations", "Time", "Node", "Detail"], rows));
}

function renderConformance({ conformance, radio_count: radioCount }) {
  const { checks, probed_radio_count: probedCount } = conformance;
  const scopes = {
    packet_selected_time_error:
      probedCount > 0
        ? `, ${formatCount(probedCount)} of ${formatNounCount(radioCount, "radio")}`
        : ", needs 200 s after the warm-up",
    mtie: checks.mtie.interval_s ? `, over ${formatSeconds(checks.mtie.interval_s)}` : "",
  };
  const rows = Object.entries(CONFORMANCE_CHECKS).map(([key, [quantity, source]]) => [
    createElement("span", {}, quantity, createElement("small", {}, source, scopes[key] ?? "")),
    createElement("strong", { class: `check ${checks[key].verdict}` }, checks[key].verdict),
    formatNanoseconds(checks[key].value_ns),
    formatNanoseconds(checks[key].limit_ns),
    checks[key].node ?? "",
  ]);
  const headings = ["Quantity", "Verdict", "Value", "Limit", "Worst radio"];
  setContent("conformance", createTable(headings, rows));
}

function renderPlaceholder(id, text) {
  setContent(id, createElement("p", {}, text));
}

function createTimeChart(report, containerId, height, yAxis, violations = report.first_violations) {
  const xAxis = createLinearAxis("time", report.duration_s, formatSeconds);
  const chart = new Chart(containerId, height, xAxis, yAxis);
  chart.drawWarmup(report.warmup_s);
  chart.drawEvents(report.events);
  chart.drawViolations(violations);
  return chart;
}

function renderErrorChart(report) {
  const series = [
    ["largest bound", "bound", "max_bound_ns"],
    ["mean bound", "bound-light", "mean_bound_ns"],
    ["worst error", "error", "max_error_ns"],
    ["mean error", "error-light", "mean_error_ns"],
  ].map(([label, color, key]) => {
    const points = report.charts.buckets.map((bucket) => [bucket.time_s, bucket[key]]);
    return { label, color, points };
  });
  const values = series.flatMap(({ points }) => points.flatMap(([, value]) => value ?? []));
  if (values.length === 0) return renderPlaceholder("error-chart", "No radio locked.");
  const yAxis = createLogAxis(
    "error",
    [...values, report.charts.usable_bound_ns, report.phase_budget_ns],
    10,
    formatNanoseconds,
  );
  const chart = createTimeChart(report, "error-chart", 290, yAxis);
  for (const entry of series) chart.drawSeries(entry);
  chart.drawLimit(report.phase_budget_ns, "phase budget", "start");
  chart.drawLimit(report.charts.usable_bound_ns, "TDD budget", "end");
  chart.attachToPage();
}

function renderLockChart(report) {
  const points = report.charts.buckets.map((bucket) => [bucket.time_s, bucket.locked_ratio]);
  if (points.length === 0) return;
  const yAxis = createLinearAxis("locked radios", 1, formatPercent, 0.5);
  const chart = createTimeChart(report, "lock-chart", 110, yAxis);
  chart.drawSeries({ label: "locked radios", color: "locked", points });
  chart.attachToPage();
}

/** Each entry of `definitions` is [label, color, whether it covers radios, key]. */
function renderDepthChart(depths, containerId, quantity, definitions) {
  const series = definitions.map(([label, color, isRadio, key]) => {
    const points = depths
      .filter((entry) => (entry.role === "radio") === isRadio && entry[key] !== null)
      .map((entry) => [entry.depth, entry[key]]);
    return { label, color, points, hasMarkers: true };
  });
  const points = series.flatMap((entry) => entry.points);
  if (points.length === 0) return renderPlaceholder(containerId, "No samples after the warm-up.");
  const getMaximum = (column) => Math.max(...points.map((point) => point[column]));
  const xAxis = createLinearAxis("depth", getMaximum(0), String, 1);
  const yAxis = createLinearAxis(quantity, 1.1 * getMaximum(1), formatNanoseconds);
  const chart = new Chart(containerId, 230, xAxis, yAxis);
  for (const entry of series) chart.drawSeries(entry);
  chart.attachToPage();
}

function renderStabilityChart({ conformance: { wander } }) {
  if (wander.length === 0)
    return renderPlaceholder("stability-chart", "No samples after the warm-up.");
  const series = [
    ["G.8271.1 MTIE limit", "fail", "mtie_limit_ns"],
    ["MTIE", "error", "mtie_ns"],
    ["TDEV", "bound", "tdev_ns"],
  ].map(([label, color, key]) => {
    const points = wander.map((point) => [point.interval_s, point[key] ?? undefined]);
    return { label, color, points, hasMarkers: true };
  });
  const intervals = wander.map((point) => point.interval_s);
  const values = series.flatMap(({ points }) => points.flatMap(([, value]) => value ?? []));
  const xAxis = createLogAxis("interval", intervals, 0, formatSeconds);
  const yAxis = createLogAxis("MTIE and TDEV", values, 0.01, formatNanoseconds);
  const chart = new Chart("stability-chart", 230, xAxis, yAxis);
  for (const entry of series) chart.drawSeries(entry);
  chart.attachToPage();
}

function renderSelections(report) {
  renderFinding(report, listFindings(report)[restoreSelection("finding")]);
  const eventIndex = restoreSelection("fault");
  renderOutages(report, eventIndex);
  renderTrees(report, eventIndex);
}

function renderCharts(report) {
  renderErrorChart(report);
  renderLockChart(report);
  renderDepthChart(report.depths, "depth-chart", "error", [
    ["worst radio", "error", true, "max_abs_error_ns"],
    ["median radio", "error-light", true, "median_error_ns"],
    ["worst relay or grandmaster", "locked", false, "max_abs_error_ns"],
  ]);
  renderDepthChart(report.depths, "bound-chart", "bound", [
    ["worst radio", "bound", true, "max_bound_ns"],
    ["median radio", "bound-light", true, "median_bound_ns"],
    ["median relay or grandmaster", "locked", false, "median_bound_ns"],
  ]);
  renderStabilityChart(report);
  renderSelections(report);
}

function renderPage(report) {
  renderHeader(report);
  renderMetrics(report);
  renderPromises(report);
  renderNeverLockedRadios(report);
  renderConformance(report);
  renderEvents(report);
  populateSelector("finding", listFindings(report).map(describeFinding));
  const eventLabels = report.events.map((_, index) => describeEvent(report.events, index));
  populateSelector("fault", [...eventLabels, "No fault; end of the run"]);
  if (report.first_violations.length > 0) {
    document.getElementById("promise-section").after(document.getElementById("node-section"));
  }
  renderCharts(report);
  window.addEventListener("resize", () => renderCharts(report));
  window.addEventListener("hashchange", () => renderSelections(report));
  document
    .getElementById("radio-filter")
    .addEventListener("input", () => renderOutages(report, restoreSelection("fault")));
}

renderPage(JSON.parse(document.getElementById("report-data").textContent));
