// The table of faults, and the radios and trees of the selected one.

const MIN_TREE_WIDTH = 480;
const MAX_OUTAGE_ROW_COUNT = 100;

function describeEvent(events, index) {
  return `${index + 1}: ${events[index].action} ${events[index].nodes.join(", ")}`;
}

/** `isUnfinished` marks a time that the end of the run truncated. */
function formatWaitTime(seconds, isUnfinished) {
  return `${isUnfinished ? "≥ " : ""}${formatSeconds(seconds)}`;
}

function renderEvents({ events, unexplained_outages: unexplained }) {
  const createOutageCells = (outages) => [
    formatCount(outages.radio_count),
    outages.radio_count > 0 ? formatWaitTime(outages.max_s, outages.unfinished_count > 0) : "",
  ];
  const rows = events.map((event, index) => [
    createViewButton("fault", index, `${index + 1}: ${event.action}`),
    event.nodes.join(", "),
    formatSeconds(event.at_s),
    event.undo_s === null ? "" : formatSeconds(event.undo_s),
    Object.entries(event.parameters)
      .map(([key, value]) => `${key} = ${formatParameter(value)}`)
      .join(", "),
    ...createOutageCells(event.outages),
    event.relock_count > 0
      ? formatWaitTime(event.max_relock_s, event.unfinished_relock_count > 0)
      : "",
  ]);
  if (unexplained.radio_count > 0) {
    const button = createViewButton("fault", events.length, "No fault");
    rows.push([button, "", "", "", "", ...createOutageCells(unexplained), ""]);
  }
  if (rows.length === 0) return renderPlaceholder("events", "The run has no faults.");
  const headings = ["Fault", "Nodes", "Start", "Undo", "Parameters"];
  headings.push("Radios that lost lock", "Longest out of lock", "Slowest re-lock");
  setContent("events", createTable(headings, rows));
}

function renderOutages({ charts, events }, eventIndex) {
  const isEvent = eventIndex < events.length;
  const outages = isEvent ? charts.event_outages[eventIndex] : charts.unexplained_outages;
  const filter = document.getElementById("radio-filter");
  filter.hidden = outages.length === 0;
  const matches = outages.filter(([name]) => name.includes(filter.value.trim()));
  const rows = matches
    .slice(0, MAX_OUTAGE_ROW_COUNT)
    .map(([name, seconds, isUnfinished]) => [name, formatWaitTime(seconds, isUnfinished)]);
  setContent(
    "outage-summary",
    `${formatNounCount(outages.length, "radio")} lost lock `,
    isEvent ? "because of this fault." : "without a fault on a parent or standby.",
    rows.length < outages.length ? ` The table shows ${rows.length}, longest first.` : "",
  );
  setContent("outages", rows.length > 0 ? createTable(["Radio", "Out of lock"], rows) : "");
}

function renderTrees({ charts }, eventIndex) {
  const snapshots = charts.event_trees[eventIndex] ?? [charts.final_tree];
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
        `${formatNounCount(snapshot.locked_radio_count, "radio")} locked`,
    }),
  );
  setContent("trees", ...figures);
  for (const figure of figures) removeCollidingLabels(figure.querySelector("svg"));
  const states = ["locked", "holdover", "free-running", "stopped"];
  const entries = states.map((state) => ({ label: state, color: state }));
  setContent("tree-legend", createLegend([...entries, { label: "new parent", color: "event" }]));
}
