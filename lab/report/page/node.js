// Explains one violation or extreme: the node's error and bound, its chain and the active faults.

const MAX_NODE_ROW_COUNT = 200;
// After one of these, a node can distrust a source until its adoption timeout.
const CLOCK_FAULT_ACTIONS = ["phase_step", "frequency_step", "frequency_ramp"];
const ADOPTION_TIMEOUT_S = 3600;

function listFindings(report) {
  const violations = report.first_violations
    .map((violation) => ({ ...violation, label: `${violation.promise} violation` }))
    .sort((first, second) => first.time_s - second.time_s);
  return [...violations, ...report.charts.nodes.extremes];
}

function describeFinding({ node, label, time_s: seconds }) {
  return `${node}: ${label} at ${formatSeconds(seconds)}`;
}

function describeChain(chain) {
  const describeMember = ({ node, state, parent_lost: isParentLost }) =>
    `${node} (${state}${isParentLost ? ", has lost its parent" : ""})`;
  return chain.map(describeMember).join(" → ");
}

/** Returns the indices of the events that can explain `finding`: at least the last one undone. */
function listCauses(events, { active_events: activeIndices, time_s: seconds }) {
  const undoneIndices = [...events.keys()]
    .filter((index) => events[index].undo_s !== null && events[index].undo_s <= seconds)
    .sort((first, second) => events[first].undo_s - events[second].undo_s);
  const clockFaultIndices = undoneIndices.filter((index) => {
    const { action, undo_s: end } = events[index];
    return CLOCK_FAULT_ACTIONS.includes(action) && seconds < end + ADOPTION_TIMEOUT_S;
  });
  const indices = [...new Set([...activeIndices, ...clockFaultIndices])];
  return indices.length > 0 ? indices : undoneIndices.slice(-1);
}

function describeActiveEvent(events, index, { active_events: activeIndices, time_s: seconds }) {
  const { at_s: start, undo_s: end } = events[index];
  const span = `from ${formatSeconds(start)}${end === null ? "" : ` to ${formatSeconds(end)}`}`;
  const undoneStatus = activeIndices.includes(index) ? "recently undone" : "undone earlier";
  const status = end !== null && end <= seconds ? undoneStatus : "active";
  return `${describeEvent(events, index)}, ${span} (${status})`;
}

function renderNodeChart(report, node) {
  const { points, statuses } = report.charts.nodes.histories[node];
  if (points.length === 0) return renderPlaceholder("node-chart", `${node} never had a bound.`);
  const gaps = statuses
    .filter(([, state]) => state !== "locked" && state !== "holdover")
    .map(([seconds]) => [seconds, undefined]);
  const listPoints = (column) =>
    [...points.map((point) => [point[0], Math.abs(point[column])]), ...gaps].sort(
      (first, second) => first[0] - second[0],
    );
  const values = points.flatMap(([, error, bound]) => [Math.abs(error), bound]);
  const yAxis = createLogAxis(`error of ${node}`, values, 1, formatNanoseconds);
  const violations = report.first_violations.filter((violation) => violation.node === node);
  const chart = createTimeChart(report, "node-chart", 240, yAxis, violations);
  statuses.forEach(([start, state], index) => {
    const end = statuses[index + 1]?.[0] ?? report.duration_s;
    if (state !== "locked") chart.drawSpan(start, end, "unlocked-span");
  });
  chart.markers.push({ label: "not locked", color: "holdover" });
  chart.drawSeries({ label: "bound", color: "bound", points: listPoints(2) });
  chart.drawSeries({ label: "error", color: "error", points: listPoints(1) });
  chart.attachToPage();
}

function renderFinding(report, finding) {
  if (!finding) return renderPlaceholder("node-chart", "No node had a bound.");
  const faults = listCauses(report.events, finding).map((index) =>
    describeActiveEvent(report.events, index, finding),
  );
  const facts = [
    ["Finding", [describeFinding(finding), finding.detail ?? []].flat()],
    ["Parent chain", [describeChain(finding.chain)]],
    ["Faults", faults.length > 0 ? faults : ["none"]],
  ];
  setContent(
    "node-context",
    ...facts.flatMap(([term, lines]) => [
      createElement("dt", {}, term),
      ...lines.map((line) => createElement("dd", {}, line)),
    ]),
  );
  renderNodeChart(report, finding.node);
  const { statuses } = report.charts.nodes.histories[finding.node];
  const currentIndex = statuses.findLastIndex(([seconds]) => seconds <= finding.time_s);
  const firstIndex = Math.max(0, currentIndex - MAX_NODE_ROW_COUNT / 2);
  const rows = statuses
    .slice(firstIndex, firstIndex + MAX_NODE_ROW_COUNT)
    .map(([seconds, state, parent]) => [`${seconds.toFixed(3)} s`, state, parent]);
  setContent("node-statuses", createTable(["From", "State", "Parent"], rows));
}

function renderNeverLockedRadios({ never_locked: groups }) {
  document.getElementById("never-locked-section").hidden = groups.length === 0;
  const rows = groups.map(({ node, locked_parent: parent, link, radio_count: count, radios }) => [
    node,
    parent === null ? "none" : `${parent}, over link ${link}`,
    createElement(
      "details",
      {},
      createElement("summary", {}, formatNounCount(count, "radio")),
      radios.join(", ") + (radios.length < count ? ", …" : ""),
    ),
  ]);
  setContent("never-locked", createTable(["Node", "Parent that locked", "Radios"], rows));
}
