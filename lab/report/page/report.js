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
  early_service: "A relay serves nothing between its start and its lock",
  recovery: "120 s after the last fault, a node is locked within its bound",
  frequency: "The frequency error never exceeds the published frequency bound",
};
const MAX_BAR_WIDTH = 100;
const MIN_TREE_WIDTH = 480;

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
    `${formatSeconds(report.duration_s)}, metrics from ${formatSeconds(report.warmup_s)}`,
    `${report.timestamping} timestamps`,
    `seed ${report.seed}`,
  ];
  setContent("run-description", facts.join(" · "));
  const warnings = report.broken_limits.map(
    ({ key, declared, worst, cause }) =>
      `Broken limit: ${key} = ${declared}, but the scenario reaches ${worst} (${cause})`,
  );
  warnings.push(...report.warnings.map((warning) => `Warning: ${warning}`));
  if (report.void_reason !== null) warnings.unshift(`Void: ${report.void_reason}`);
  setContent("warnings", ...warnings.map((warning) => createElement("li", {}, warning)));
}

function formatRelockTime(seconds, unfinishedCount) {
  return `${unfinishedCount > 0 ? "≥ " : ""}${formatSeconds(seconds)}`;
}

function renderMetrics(report) {
  const getWorstNode = (key) => report.worst[key]?.node ?? "";
  const unfinishedCount = report.events.reduce(
    (sum, event) => sum + event.unfinished_relock_count,
    0,
  );
  const metrics = [
    [
      "Worst time error",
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
      `exchanges ${formatPercent(report.exchange_ratio)}`,
    ],
    [
      "Slowest re-lock",
      formatRelockTime(report.max_relock_s, unfinishedCount),
      unfinishedCount > 0
        ? `${formatCount(unfinishedCount)} unfinished at the end`
        : getWorstNode("max_relock_s"),
    ],
    [
      "Worst frequency error",
      formatFrequency(report.max_frequency_error_ppb),
      getWorstNode("max_frequency_error_ppb"),
    ],
  ];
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
  const cards = Object.entries(report.violations).map(([name, count]) =>
    createElement(
      "div",
      { class: `promise ${count > 0 ? "fail" : "pass"}`, title: PROMISE_DESCRIPTIONS[name] },
      createElement("strong", {}, name),
      createElement("span", {}, count > 0 ? formatNounCount(count, "violation") : "held"),
      createElement(
        "small",
        {},
        report.excused[name] > 0 ? `${formatCount(report.excused[name])} excused` : "",
      ),
    ),
  );
  setContent("promises", ...cards);
  if (report.first_violations.length === 0) return;
  const rows = report.first_violations.map(({ promise, time_s, node, detail }) => [
    promise,
    `${time_s.toFixed(3)} s`,
    node,
    detail,
  ]);
  setContent("violations", createTable(["First violations", "Time", "Node", "Detail"], rows));
}

function renderPlaceholder(id, text) {
  setContent(id, createElement("p", {}, text));
}

function createTimeChart(report, containerId, height, yAxis) {
  const xAxis = createLinearAxis("time", report.duration_s, formatSeconds);
  const chart = new Chart(containerId, height, xAxis, yAxis);
  chart.drawWarmup(report.warmup_s);
  chart.drawEvents(report.events);
  chart.drawViolations(report.first_violations);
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
  chart.drawLimit(report.phase_budget_ns, "phase budget");
  chart.drawLimit(report.charts.usable_bound_ns, "TDD budget");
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

function renderDepthChart({ depths }) {
  if (depths.length === 0) return renderPlaceholder("depth-chart", "No samples after the warm-up.");
  const getMaximum = (key) => Math.max(...depths.map((entry) => entry[key]));
  const xAxis = createLinearAxis("depth", getMaximum("depth"), String, 1);
  const yAxis = createLinearAxis("error", 1.1 * getMaximum("max_abs_error_ns"), formatNanoseconds);
  const chart = new Chart("depth-chart", 230, xAxis, yAxis);
  for (const [label, color, isRadio, key] of [
    ["worst radio", "error", true, "max_abs_error_ns"],
    ["median radio", "error-light", true, "median_error_ns"],
    ["worst relay or grandmaster", "locked", false, "max_abs_error_ns"],
  ]) {
    const points = depths
      .filter((entry) => (entry.role === "radio") === isRadio)
      .map((entry) => [entry.depth, entry[key]]);
    chart.drawSeries({ label, color, points, hasMarkers: true });
  }
  chart.attachToPage();
}

function renderStabilityChart({ stability }) {
  if (stability.length === 0)
    return renderPlaceholder("stability-chart", "No samples after the warm-up.");
  const intervals = stability.map((point) => point.interval_s);
  const values = stability.flatMap((point) => [point.mtie_ns, point.tdev_ns]);
  const xAxis = createLogAxis("interval", intervals, 0, formatSeconds);
  const yAxis = createLogAxis("MTIE and TDEV", values, 0.01, formatNanoseconds);
  const chart = new Chart("stability-chart", 230, xAxis, yAxis);
  for (const [label, color, key] of [
    ["MTIE", "error", "mtie_ns"],
    ["TDEV", "bound", "tdev_ns"],
  ]) {
    const points = stability.map((point) => [point.interval_s, point[key]]);
    chart.drawSeries({ label, color, points, hasMarkers: true });
  }
  chart.attachToPage();
}

function renderEvents({ events, max_relock_s: maxRelockSeconds }) {
  if (events.length === 0) return renderPlaceholder("events", "The run has no faults.");
  const createRelockBar = ({ max_relock_s: seconds, unfinished_relock_count: unfinishedCount }) => {
    const style = `width: ${(MAX_BAR_WIDTH * seconds) / maxRelockSeconds}px`;
    return createElement(
      "span",
      {},
      createElement("i", { class: "bar", style }),
      formatRelockTime(seconds, unfinishedCount),
    );
  };
  const rows = events.map((event, index) => [
    index + 1,
    formatSeconds(event.at_s),
    event.undo_s === null ? "" : formatSeconds(event.undo_s),
    event.action,
    event.nodes.join(", "),
    Object.entries(event.parameters)
      .map(([key, value]) => `${key} = ${value}`)
      .join(", "),
    formatCount(event.relock_count),
    event.relock_count > 0 ? formatSeconds(event.median_relock_s) : "",
    event.relock_count > 0 ? createRelockBar(event) : "",
  ]);
  const headings = ["#", "Start", "Undo", "Action", "Nodes", "Parameters"];
  setContent("events", createTable([...headings, "Radio re-locks", "Median", "Slowest"], rows));
}

function renderTreeControls(report) {
  const options = report.charts.event_trees.map((_, index) => {
    const { action, nodes } = report.events[index];
    return createElement("option", {}, `${index + 1}: ${action} ${nodes.join(", ")}`);
  });
  setContent("tree-selector", ...options, createElement("option", {}, "End of the run"));
  document.getElementById("tree-selector").addEventListener("change", () => renderTrees(report));
  const states = ["locked", "holdover", "free-running", "stopped"];
  const entries = states.map((state) => ({ label: state, color: state }));
  setContent("tree-legend", createLegend([...entries, { label: "new parent", color: "event" }]));
}

function renderTrees({ charts }) {
  const { selectedIndex } = document.getElementById("tree-selector");
  const snapshots = charts.event_trees[selectedIndex] ?? [charts.final_tree];
  const titles = snapshots.length === 2 ? ["Before", "After"] : ["End"];
  const fullWidth = document.getElementById("trees").clientWidth;
  const sharedWidth = Math.floor(fullWidth / snapshots.length);
  const figures = snapshots.map((snapshot, index) =>
    createTreeFigure({
      snapshot,
      baseline: snapshots[0],
      names: charts.server_names,
      width: sharedWidth < MIN_TREE_WIDTH ? fullWidth : sharedWidth,
      caption:
        `${titles[index]}, at ${formatSeconds(snapshot.time_s)}: ` +
        `${formatCount(snapshot.locked_radio_count)} radios locked`,
    }),
  );
  setContent("trees", ...figures);
}

function renderCharts(report) {
  renderErrorChart(report);
  renderLockChart(report);
  renderDepthChart(report);
  renderStabilityChart(report);
  renderTrees(report);
}

function renderPage(report) {
  renderHeader(report);
  renderMetrics(report);
  renderPromises(report);
  renderEvents(report);
  renderTreeControls(report);
  renderCharts(report);
  window.addEventListener("resize", () => renderCharts(report));
}

renderPage(JSON.parse(document.getElementById("report-data").textContent));
