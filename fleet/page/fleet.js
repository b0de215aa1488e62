// The fleet page. The URL's fragment holds the view: `time`, `node` and `search`.
"use strict";

const REFRESH_INTERVAL_MS = 3000;
const INPUT_DELAY_MS = 150;
const HISTORY_DURATION_S = 3600;
const STATE_COLORS = { down: "stopped", unmonitored: "free-running" };

const slider = document.getElementById("time-slider");
const searchInput = document.getElementById("search");
let refreshTimer;
let requestController;
let presentSeconds = Date.now() / 1000; // The server's, from its first reply on.

function getView() {
  return new URLSearchParams(location.hash.slice(1));
}

/** Returns the fragment of the present view with `changes`. An empty value removes its key. */
function formatView(changes) {
  const view = getView();
  for (const [key, value] of Object.entries(changes)) {
    if (value) view.set(key, value);
    else view.delete(key);
  }
  return `#${view}`;
}

function createNodeLink(name, text = name) {
  const attributes = { href: formatView({ node: name, search: "" }), "data-key": `node ${name}` };
  return createElement("a", attributes, text);
}

function createStateLabel({ state }) {
  const style = `--state-color: var(--${STATE_COLORS[state] ?? state})`;
  return createElement("span", { class: "state", style }, state);
}

function formatMargin(nanoseconds) {
  return nanoseconds < 0 ? `−${formatNanoseconds(-nanoseconds)}` : formatNanoseconds(nanoseconds);
}

function formatUtc(seconds) {
  return `${new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

function createOmissionNote(totalCount, shownCount) {
  if (totalCount <= shownCount) return "";
  return createElement("small", {}, `and ${formatCount(totalCount - shownCount)} more`);
}

/** Replaces content, and keeps the focus, scroll position and open state by `data-key`. */
function updateContent(id, ...children) {
  const container = document.getElementById(id);
  if (createElement("div", {}, ...children).innerHTML === container.innerHTML) return;
  const getKey = (element) =>
    `${element.parentElement.closest("[data-key]")?.dataset.key}/${element.dataset.key}`;
  const states = new Map();
  for (const element of container.querySelectorAll("[data-key]")) {
    const hasFocus = element === document.activeElement;
    states.set(getKey(element), { hasFocus, open: element.open, scrollTop: element.scrollTop });
  }
  setContent(id, ...children);
  for (const element of container.querySelectorAll("[data-key]")) {
    const state = states.get(getKey(element));
    if (state?.open) element.open = true;
    if (state?.scrollTop) element.scrollTop = state.scrollTop;
    if (state?.hasFocus) element.focus({ preventScroll: true });
  }
}

function showVerdict(className, text, warnings) {
  document.getElementById("verdict").className = className;
  updateContent("verdict", text);
  updateContent("warnings", ...warnings.map((warning) => createElement("li", {}, warning)));
}

function renderSummary(status) {
  const warnings = [];
  if (status.unmonitored_count > 0) {
    const nodes = formatNounCount(status.unmonitored_count, "node");
    warnings.push(`Prometheus has no data for ${nodes} at this time.`);
  }
  if (status.incident_count > 0) {
    showVerdict("fail", formatNounCount(status.incident_count, "incident"), warnings);
  } else {
    showVerdict(...(warnings.length > 0 ? ["void", "No data"] : ["pass", "Healthy"]), warnings);
  }
  const mode = getView().has("time") ? "Past" : "Live";
  setContent("snapshot-time", `${mode}: ${formatUtc(status.time_s)}`);
  const roles = ["radio", "relay", "grandmaster"].filter((role) => status.state_counts[role]);
  const tiles = roles.map((role) => {
    const { locked = 0, ...otherCounts } = status.state_counts[role];
    const others = Object.entries(otherCounts);
    const totalCount = others.reduce((sum, [, count]) => sum + count, locked);
    const detail = others.map(([state, count]) => `${formatCount(count)} ${state}`).join(", ");
    return createElement(
      "div",
      { class: "metric" },
      createElement("small", {}, `Locked ${role}s`),
      createElement("strong", {}, `${formatCount(locked)} of ${formatCount(totalCount)}`),
      createElement("small", {}, detail),
    );
  });
  updateContent("metrics", ...tiles);
}

function createRadioList(incident, kind, description) {
  const [names, count] = [incident[`${kind}_radios`], incident[`${kind}_radio_count`]];
  if (count === 0) return "";
  const text = `${formatNounCount(count, "radio")} ${description}`;
  return createElement(
    "details",
    { "data-key": `${kind} ${incident.node}` },
    createElement("summary", { "data-key": "summary" }, text),
    ...names.map((name) => createNodeLink(name)),
    createOmissionNote(count, names.length),
  );
}

function renderIncidents({ incidents, incident_count: incidentCount }) {
  const items = incidents.map((incident) =>
    createElement(
      "div",
      { class: `incident ${incident.severity === "critical" ? "fail" : "void"}` },
      createElement("strong", {}, createNodeLink(incident.node), ` ${incident.summary}`),
      createRadioList(incident, "unlocked", "not locked"),
      createRadioList(incident, "degraded", "locked, with a path lost"),
    ),
  );
  const note = incidentCount === 0 ? "None." : createOmissionNote(incidentCount, items.length);
  updateContent("incidents", ...items, note);
}

function createNodeRow(node) {
  const details = [node.role, node.reason];
  if (node.bound_ns !== null) details.push(`bound ${formatNanoseconds(node.bound_ns)}`);
  if (node.child_count > 0) details.push(formatNounCount(node.child_count, "client"));
  return createElement(
    "div",
    { class: "node-row", "aria-current": node.name === getView().get("node") },
    createNodeLink(node.name),
    createStateLabel(node),
    createElement("small", {}, details.filter(Boolean).join(" · ")),
  );
}

function createNodeList({ nodes, count }, key) {
  return createElement(
    "ul",
    { class: "scrollable", "data-key": key },
    ...nodes.map((node) => createElement("li", {}, createNodeRow(node))),
    createElement("li", {}, createOmissionNote(count, nodes.length)),
  );
}

function createNodeDetails({ address, sources }) {
  const parents = sources.flatMap(({ name, problem }, index) => [
    index === 0 ? " · candidate parents: " : ", ",
    createNodeLink(name),
    problem ? ` (${problem})` : "",
  ]);
  return createElement("p", { "data-key": "details" }, address, ...parents);
}

function renderTree({ branch, matches }) {
  if (matches) {
    const count = createElement("p", {}, formatNounCount(matches.count, "matching node"));
    return updateContent("tree", count, createNodeList(matches, "matches"));
  }
  let content = [createNodeList(branch.children, `children ${branch.address}`)];
  if (branch.chain.length === 0) return updateContent("tree", ...content);
  content.unshift(createNodeDetails(branch));
  for (const node of branch.chain.toReversed()) {
    content = [createElement("ul", {}, createElement("li", {}, createNodeRow(node), ...content))];
  }
  updateContent("tree", createNodeLink("", "All grandmasters"), ...content);
}

function renderRadios({ radios, phase_budget_ns: phaseBudget }) {
  setContent("margin-definition", `the budget of ${formatNanoseconds(phaseBudget)} less the bound`);
  const rows = radios.nodes.map((node) => [
    createNodeLink(node.name),
    formatMargin(node.margin_ns),
    createStateLabel(node),
    node.parent ?? "none",
  ]);
  const table = createTable(["Radio", "Margin", "State", "Parent"], rows);
  updateContent("radios", table, createOmissionNote(radios.count, rows.length));
}

function renderHistory(history, shownSeconds) {
  const toPoints = (series) => series.map(([seconds, value]) => [seconds - history.start_s, value]);
  const formatAge = (seconds) => `${Math.round((seconds - HISTORY_DURATION_S) / 6) / 10} min`;
  const xAxis = createLinearAxis("time", HISTORY_DURATION_S, formatAge, 1200);
  const values = [...history.unlocked_radios, ...history.incidents].map(([, value]) => value);
  const yAxis = createLinearAxis("count", Math.max(1, ...values), formatCount, 1);
  const chart = new Chart("history-chart", 160, xAxis, yAxis);
  const radioPoints = toPoints(history.unlocked_radios);
  chart.drawSeries({ label: "radios not locked", color: "holdover", points: radioPoints });
  chart.drawSeries({ label: "incidents", color: "fail", points: toPoints(history.incidents) });
  chart.drawVerticalLine(chart.toX(Math.max(0, shownSeconds - history.start_s)), "event-start");
  if (values.length === 0) setContent("history-chart", "Prometheus has not scraped this server.");
  else if (!chart.container.matches(":focus-within")) chart.attachToPage();
}

async function fetchJson(url, signal) {
  const response = await fetch(url, { signal });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function scheduleRefresh(delayMs) {
  requestController?.abort();
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, delayMs);
}

async function refreshPage() {
  requestController = new AbortController();
  const { signal } = requestController;
  const view = getView();
  searchInput.value = view.get("search") ?? "";
  document.getElementById("live-button").disabled = !view.has("time");
  try {
    const urls = [`api/status?${view}`, "api/history"];
    const [status, history] = await Promise.all(urls.map((url) => fetchJson(url, signal)));
    presentSeconds = status.present_s;
    if (!view.has("time")) slider.value = 0;
    else if (document.activeElement !== slider) slider.value = status.time_s - presentSeconds;
    slider.setAttribute("aria-valuetext", formatUtc(status.time_s));
    for (const render of [renderSummary, renderIncidents, renderTree, renderRadios]) render(status);
    renderHistory(history, status.time_s);
    document.querySelector("main").className = "";
  } catch (error) {
    if (signal.aborted) return;
    showVerdict("void", "No data", [`The page is out of date: ${error.message}`]);
    document.querySelector("main").className = "outdated";
  }
  scheduleRefresh(REFRESH_INTERVAL_MS);
}

/** A run of edits of one control makes one entry in the browser's history. */
function changeView(key, value) {
  const method = window.history.state === key ? "replaceState" : "pushState";
  window.history[method](key, "", formatView({ [key]: value }));
  scheduleRefresh(INPUT_DELAY_MS);
}

slider.addEventListener("input", () => {
  const offsetSeconds = slider.valueAsNumber;
  changeView("time", offsetSeconds < 0 ? Math.round(presentSeconds + offsetSeconds) : "");
});
searchInput.addEventListener("input", () => changeView("search", searchInput.value));
document.getElementById("live-button").addEventListener("click", () => {
  location.hash = formatView({ time: "" });
  slider.focus();
});
document.querySelector("main").addEventListener("click", (event) => {
  if (event.target.matches("a")) document.getElementById("tree-heading").focus();
});
window.addEventListener("hashchange", () => scheduleRefresh(0));
window.addEventListener("resize", () => scheduleRefresh(INPUT_DELAY_MS));
refreshPage();
