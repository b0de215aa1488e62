// The fleet page. The URL's fragment holds the view: `time`, `node`, `search` and `limit`.
"use strict";

const REFRESH_INTERVAL_MS = 3000;
// Without a reply for this long, the page is marked as outdated while the request continues.
const REPLY_TIMEOUT_MS = 8000;
const REQUEST_TIMEOUT_MS = 100000;
const LIMIT_FACTOR = 10;
const MAX_LIMIT = 1000000;
const BANNER_NAME_COUNT = 3;
const INPUT_DELAY_MS = 150;
const HISTORY_DURATION_S = 3600;
const STATE_COLORS = {
  down: "stopped",
  stale: "free-running",
  unmonitored: "free-running",
  measured: "locked",
  unmeasured: "locked",
  out_of_phase: "fail",
  unserved: "stopped",
};
const STATE_LABELS = { measured: "served", unmeasured: "served, unmeasured", out_of_phase: "out of phase" };
const STATE_RANKS = { locked: 1, measured: 1, unmeasured: 2, stale: 2, unmonitored: 3 };

const slider = document.getElementById("time-slider");
const searchInput = document.getElementById("search");
let refreshTimer;
let replyTimer;
let requestController;
let historyRequest;
let shownSeconds;
let radioRowNames = [];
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
  return createElement("span", { class: "state", style }, STATE_LABELS[state] ?? state);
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

/** Returns a link that lengthens the lists, if this one is incomplete. */
function createLimitLink(totalCount, shownCount) {
  if (totalCount <= shownCount) return "";
  const limit = Math.min(LIMIT_FACTOR * shownCount, MAX_LIMIT);
  const count = limit < totalCount ? `${formatCount(limit)} of` : "all";
  const attributes = { href: formatView({ limit }), class: "limit-link", "data-key": "limit" };
  return createElement("a", attributes, `Show ${count} ${formatCount(totalCount)}`);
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

function showFailure(verdict, ...description) {
  showVerdict("void", verdict, [createElement("span", {}, ...description)]);
  setContent("snapshot-time", shownSeconds ? `Last data: ${formatUtc(shownSeconds)}` : "");
  document.querySelector("main").className = "outdated";
}

function renderSummary(status) {
  const warnings = [...status.notices, ...status.draining.map((name) => `${name} is draining.`)];
  if (status.unmonitored_count > 0) {
    const nodes = formatNounCount(status.unmonitored_count, "node");
    const names = status.unmonitored.slice(0, BANNER_NAME_COUNT).join(", ");
    const suffix = status.unmonitored_count > BANNER_NAME_COUNT ? ", …" : ".";
    warnings.push(`There is no data for ${nodes} at this time: ${names}${suffix}`);
  }
  if (status.outdated_cause) {
    showVerdict("void", "No data", [`The page is out of date: ${status.outdated_cause}.`, ...warnings]);
  } else if (status.incident_count > 0) {
    showVerdict("fail", formatNounCount(status.incident_count, "incident"), warnings);
  } else {
    showVerdict(...(status.unmonitored_count > 0 ? ["void", "No data"] : ["pass", "Healthy"]), warnings);
  }
  const mode = getView().has("time") ? "Past" : status.outdated_cause ? "Last data" : "Live";
  setContent("snapshot-time", `${mode}: ${formatUtc(status.time_s)}`);
  const roles = ["radio", "relay", "grandmaster"].filter((role) => status.state_counts[role]);
  const tiles = roles.map((role) => {
    const { locked = 0, ...otherCounts } = status.state_counts[role];
    const others = Object.entries(otherCounts);
    const servedCount = (otherCounts.measured ?? 0) + (otherCounts.unmeasured ?? 0);
    const totalCount = others.reduce((sum, [, count]) => sum + count, locked);
    const detail = others.map(([state, count]) => `${formatCount(count)} ${state}`).join(", ");
    return createElement(
      "div",
      { class: "metric" },
      createElement("small", {}, `Locked ${servedCount > 0 ? "or served " : ""}${role}s`),
      createElement("strong", {}, `${formatCount(locked + servedCount)} of ${formatCount(totalCount)}`),
      createElement("small", {}, detail),
    );
  });
  updateContent("metrics", ...tiles);
}

function createNameList(key, summary, names, count) {
  return createElement(
    "details",
    { "data-key": key },
    createElement("summary", { "data-key": "summary" }, summary),
    ...names.map((name) => createNodeLink(name)),
    createLimitLink(count, names.length),
  );
}

function createRadioList(incident, kind, description) {
  const [names, count] = [incident[`${kind}_radios`], incident[`${kind}_radio_count`]];
  if (count === 0) return "";
  const summary = `${formatNounCount(count, "radio")} ${description}`;
  return createNameList(`${kind} ${incident.node}`, summary, names, count);
}

function createUnmonitoredList({ unmonitored: names, unmonitored_count: count }) {
  if (count === 0) return "";
  const details = createNameList("unmonitored", `${formatNounCount(count, "node")} without data`, names, count);
  return createElement("div", { class: "incident void" }, details);
}

function renderIncidents(status) {
  const { incidents, incident_count: incidentCount } = status;
  const items = incidents.map((incident) =>
    createElement(
      "div",
      { class: `incident ${incident.severity === "critical" ? "fail" : "void"}` },
      createElement("strong", {}, createNodeLink(incident.node), ` ${incident.summary}`),
      createRadioList(incident, "unlocked", "not locked"),
      createRadioList(incident, "degraded", "locked, with a path lost"),
      createRadioList(incident, "shifted", "out of phase"),
    ),
  );
  const note = incidentCount === 0 ? "None." : createLimitLink(incidentCount, items.length);
  updateContent("incidents", ...items, note, createUnmonitoredList(status));
}

function createNodeRow(node) {
  const details = [node.third_party ? `third-party ${node.role}` : node.role, node.reason, ...node.alarms, node.draining && "draining"];
  if (!node.parent_in_plan) details.push(`follows ${node.parent}, not in the plan`);
  if (node.parent === null && node.role !== "grandmaster") {
    details.push(node.state === "locked" && !node.inferred ? "on its own receiver" : "listed by its planned parent");
  }
  if (node.report_age_s !== null) details.push(`stale report, ${node.report_age_s} s old`);
  if (node.bound_ns !== null) details.push(`bound ${formatNanoseconds(node.bound_ns)}`);
  if (node.error_ns !== null) {
    details.push(`error ${formatMargin(node.error_ns)} ± ${formatNanoseconds(node.error_bound_ns)}`);
  }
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
    createElement("li", {}, createLimitLink(count, nodes.length)),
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

/** A radio keeps its row while it is listed, and a new one takes the row of one that has left. */
function orderRadios(nodes) {
  const nodesByName = new Map(nodes.map((node) => [node.name, node]));
  const added = nodes.filter((node) => !radioRowNames.includes(node.name));
  const rows = radioRowNames.map((name) => nodesByName.get(name) ?? added.shift());
  const rankState = ({ state }) => STATE_RANKS[state] ?? 0;
  const ordered = [...rows.filter(Boolean), ...added].sort((a, b) => rankState(a) - rankState(b));
  radioRowNames = ordered.map((node) => node.name);
  return ordered;
}

function renderRadios({ radios }) {
  if (getView().has("time")) radioRowNames = [];
  const rows = orderRadios(radios.nodes).map((node) => [
    createNodeLink(node.name),
    formatMargin(node.margin_ns),
    createStateLabel(node),
    node.parent ?? "none",
  ]);
  const table = createTable(["Radio", "Margin", "State", "Parent"], rows);
  updateContent("radios", table, createOmissionNote(radios.count, rows.length));
}

/** Returns a point for each step. One without data has no value, which interrupts the line. */
function listHistoryPoints(history, key) {
  const values = new Map(history[key]);
  return Array.from({ length: HISTORY_DURATION_S / history.step_s + 1 }, (_, index) => [
    index * history.step_s,
    values.get(history.start_s + index * history.step_s),
  ]);
}

function renderHistory(history) {
  const series = [
    ["unmonitored_nodes", "nodes without data", "free-running"],
    ["unlocked_radios", "radios not locked", "holdover"],
    ["incidents", "incidents", "fail"],
  ];
  const formatAge = (seconds) => `${Math.round((seconds - HISTORY_DURATION_S) / 6) / 10} min`;
  const xAxis = createLinearAxis("time", HISTORY_DURATION_S, formatAge, 1200);
  const values = series.flatMap(([key]) => history[key]).map(([, value]) => value);
  const yAxis = createLinearAxis("count", Math.max(1, ...values), formatCount, 1);
  const chart = new Chart("history-chart", 160, xAxis, yAxis);
  for (const [key, label, color] of series) {
    chart.drawSeries({ label, color, points: listHistoryPoints(history, key) });
  }
  chart.drawVerticalLine(chart.toX(Math.max(0, shownSeconds - history.start_s)), "event-start");
  if (values.length === 0) setContent("history-chart", "Prometheus has not scraped this server.");
  else chart.attachToPage();
}

/** The `cause` of an error from the server is its HTTP status. */
async function fetchJson(url, ...signals) {
  const signal = AbortSignal.any([...signals, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
  const response = await fetch(url, { signal });
  if (response.ok) return response.json();
  // A reverse proxy does not answer in JSON.
  const body = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  throw new Error(body.error, { cause: response.status });
}

/** The status does not wait for the history, which the server cannot answer from its cache. */
function refreshHistory() {
  historyRequest ??= fetchJson("api/history")
    .then(renderHistory)
    .catch((error) => setContent("history-chart", `No history: ${error.message}`))
    .finally(() => (historyRequest = undefined));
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
  replyTimer ??= setTimeout(
    () => showFailure("No data", "The page is out of date: the server does not answer."),
    REPLY_TIMEOUT_MS,
  );
  try {
    const status = await fetchJson(`api/status?${view}`, signal);
    [presentSeconds, shownSeconds] = [status.present_s, status.time_s];
    slider.value = view.has("time") ? view.get("time") - presentSeconds : 0;
    slider.setAttribute("aria-valuetext", formatUtc(status.time_s));
    for (const render of [renderSummary, renderIncidents, renderTree, renderRadios]) render(status);
    document.querySelector("main").className = status.outdated_cause ? "outdated" : "";
    refreshHistory();
  } catch (error) {
    if (signal.aborted) return;
    if (error.cause === 400 || error.cause === 404) {
      const link = createElement("a", { href: "#", "data-key": "reset" }, "Show the live fleet");
      showFailure("Bad link", `The link is not valid: ${error.message}. `, link);
    } else {
      showFailure("No data", `The page is out of date: ${error.message}`);
    }
  }
  clearTimeout(replyTimer);
  replyTimer = undefined;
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
  if (event.target.matches("a:not(.limit-link)")) document.getElementById("tree-heading").focus();
});
window.addEventListener("hashchange", () => scheduleRefresh(0));
window.addEventListener("resize", () => scheduleRefresh(INPUT_DELAY_MS));
refreshPage();
