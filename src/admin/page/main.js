// Polls the admin API, and keeps the state of the page: token, search, paging and selected database.
import { createElement, updateChildren } from "./elements.js";
import { listDatabaseProblems, listFailedChecks, listNodeProblems, listWriterProblems } from "./health.js";
import * as views from "./views.js";

const REFRESH_INTERVAL_MS = 2000;
// That request goes to every worker of every shard server.
const QUARANTINE_INTERVAL_MS = 10000;
const REQUEST_TIMEOUT_MS = 15000;
// Above the refresh interval plus the 2 s for which a request waits for a silent server.
const MAX_DATA_AGE_MS = 6000;
const AGE_CHECK_INTERVAL_MS = 500;
const PAGE_SIZE = 25;

const getElement = (id) => document.getElementById(id);
const setContent = (id, children) => updateChildren(getElement(id), children.filter(Boolean));
const getFragment = () => new URLSearchParams(location.hash.slice(1));

let cursors = [""];  // Of the pages up to the current one.
let nextCursor = null;
let quarantine = null;
let quarantineTime = -Infinity;
let refreshNumber = 0;
let refreshTimer;
let updateTime = null;  // Of the data on the page, while it is shown as current.
let controllers = [];  // As of the last update.
let formDatabase = null;  // The selection to which the content of the branch form applies.
let formNeedsToken = false;  // The token may read that database, but not branch it.

// A fragment is never sent to a server. The token leaves it at once, so that links can be shared.
function takeTokenFromUrl() {
  const fragment = getFragment();
  if (!fragment.has("token")) return;
  sessionStorage.setItem("token", fragment.get("token"));
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
}

// Another controller is another origin, which has no access to this one's sessionStorage.
function createFragmentWithToken() {
  const fragment = getFragment();
  const token = sessionStorage.getItem("token");
  if (token) fragment.set("token", token);
  return `#${fragment}`;
}

// This controller is a standby, which redirects the page. The fragment survives that.
function moveToActiveController() {
  history.replaceState(null, "", createFragmentWithToken());
  location.reload();
}

// Returns the database that the token is confined to, or null. Only the server verifies the token.
function getTokenDatabase() {
  try {
    const payload = sessionStorage.getItem("token").split(".")[1].replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    return JSON.parse(new TextDecoder().decode(bytes)).database ?? null;
  } catch {
    return null;
  }
}

// Returns the parameters that select the open database, or null. Another database can take a name, so
// a name only selects the ID. A database's token is bound to its ID already.
function getSelectedDatabase() {
  const fragment = getFragment();
  if (fragment.has("database_id")) return { database_id: Number(fragment.get("database_id")) };
  const name = fragment.get("database") ?? getTokenDatabase();
  return name === null ? null : { database: name };
}

const isSameSelection = (left, right) => JSON.stringify(left) === JSON.stringify(right);

function selectById(id) {
  const fragment = getFragment();
  fragment.delete("database");
  fragment.set("database_id", id);
  history.replaceState(null, "", `#${fragment}`);
  formDatabase = getSelectedDatabase();
}

// Sends a POST if requestBody is set.
async function fetchDocument(path, parameters = {}, requestBody = null) {
  const token = sessionStorage.getItem("token");
  if (/[^ -~]/.test(token ?? "")) {
    throw Object.assign(new Error("the token has a character that is not printable ASCII"), { status: 401 });
  }
  const response = await fetch(`/v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: {
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(requestBody && { "Content-Type": "application/json" }),
    },
    ...(requestBody && { method: "POST", body: JSON.stringify(requestBody) }),
    redirect: "manual",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.type === "opaqueredirect") {
    moveToActiveController();
    throw new Error("moving to the active controller");
  }
  const body = await response.json();
  if (response.ok) return body;
  throw Object.assign(new Error(body.error.message), { status: response.status });
}

async function fetchQuarantine() {
  if (performance.now() - quarantineTime < QUARANTINE_INTERVAL_MS) return quarantine;
  quarantine = await fetchDocument("quarantine");
  quarantineTime = performance.now();
  return quarantine;
}

// The status is 503 if a check fails, with the same document.
async function fetchFailedChecks() {
  try {
    const response = await fetch("/health/ready", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return { hasAnswer: true, problems: listFailedChecks(await response.json()) };
  } catch {
    return { hasAnswer: false, problems: [describeSilentController()] };
  }
}

function describeSilentController() {
  return `no answer from ${controllers.find((controller) => controller.is_active)?.name ?? location.host}`;
}

// Both loaders return a function that draws the result and returns its problems.
async function loadOverview() {
  const listing = {
    search: getElement("search").value.trim(), order: getElement("order").value,
    cursor: cursors.at(-1), limit: PAGE_SIZE,
  };
  const [cluster, { nodes }, activity] = await Promise.all([
    fetchDocument("cluster"), fetchDocument("nodes"), fetchDocument("activity", listing), fetchQuarantine(),
  ]);
  return () => {
    nextCursor = activity.next_cursor;
    getElement("previous-page").disabled = cursors.length === 1;
    getElement("next-page").disabled = nextCursor === null;
    setContent("page-number", [`Page ${cursors.length}`]);
    setContent("totals", views.createTotals(cluster, nodes, quarantine));
    setContent("quarantine", views.createQuarantineSection(quarantine));
    const { slowed_writers: writers, slowed_writer_count: writerCount } = cluster;
    setContent("slowed-writers", views.createSlowedWriterSection(writers, writerCount));
    setContent("databases", views.createDatabaseTable(activity.databases, quarantine, listing));
    setContent("splits", views.createSplitTable(cluster.splits));
    setContent("nodes", views.createNodeTable(cluster, nodes));
    controllers = cluster.controllers;
    const isPartial = activity.databases.length < cluster.database_count;
    return [
      ...listNodeProblems(cluster, nodes), ...listDatabaseProblems(activity.databases, quarantine, isPartial),
      ...listWriterProblems(writers, writerCount),
    ];
  };
}

async function loadDatabase(database) {
  const clusterPaths = getTokenDatabase() === null ? ["cluster", "nodes"] : [];
  const [activity, entries, cluster, servers] = await Promise.all([
    ...["activity", "quarantine"].map((path) => fetchDocument(path, database)),
    ...clusterPaths.map((path) => fetchDocument(path)),
  ]);
  const cursor = getFragment().get("after") ?? "";
  const branches = cluster && {
    ...await fetchDocument("activity", { parent_id: activity.databases[0].id, cursor, limit: PAGE_SIZE }),
    isFirstPage: cursor === "",
  };
  return () => {
    if (cluster) selectById(activity.databases[0].id);
    setContent("database", views.createDatabaseView(activity.databases[0], entries, branches));
    controllers = cluster?.controllers ?? [];
    return [
      ...(cluster ? listNodeProblems(cluster, servers.nodes) : []),
      ...listDatabaseProblems(activity.databases, entries),
      ...listWriterProblems(activity.databases),
    ];
  };
}

function showHealth(isHealthy, ...children) {
  setContent("health", children);
  getElement("health").hidden = false;
  getElement("health").classList.toggle("good", isHealthy);
  document.body.classList.toggle("is-stale", updateTime === null);
}

function showCurrentHealth(problems) {
  updateTime = Date.now();
  const nodeText = getTokenDatabase() === null ? "all nodes" : "this database's log and shards";
  if (problems.length > 0) showHealth(false, `Degraded: ${problems.join("; ")}.`);
  else showHealth(true, `Healthy: ${nodeText}, etcd and the object store answer.`);
}

function createStandbyLink(controller) {
  const url = `${location.protocol}//${controller.http_address}/`;
  return createElement("a", { className: "standby", href: url }, `Open ${controller.name}`);
}

// A failed check is a known fault, even if the admin API does not answer.
function showOutdatedHealth({ hasAnswer, problems }) {
  updateTime = null;
  const standbys = controllers.filter((controller) => controller.is_up && !controller.is_active);
  const label = hasAnswer && problems.length > 0 ? "Degraded" : "Unknown";
  // A database's token cannot list the controllers.
  const advice = !hasAnswer && getTokenDatabase() !== null ? " Open this page at another controller." : "";
  showHealth(false, `${label}: ${["this page is not current", ...problems].join("; ")}.${advice}`,
    ...standbys.flatMap((controller) => [" ", createStandbyLink(controller)]));
}

function checkDataAge() {
  if (updateTime === null || Date.now() - updateTime <= MAX_DATA_AGE_MS) return;
  showOutdatedHealth({ hasAnswer: false, problems: document.hidden ? [] : [describeSilentController()] });
}

function showView(id) {
  for (const other of ["overview", "database"]) getElement(other).hidden = other !== id;
  getElement("token-form").hidden = id !== "token-form" && !(id === "database" && formNeedsToken);
  getElement("branch-form").hidden = id !== "database" || getTokenDatabase() !== null;
  setContent("token-scope", [id === "database" ? "cluster-admin" : "monitor"]);
  setContent("token-command", [`pagestore token create --scope ${getElement("token-scope").textContent}`]);
}

function showError(error) {
  if (getElement("update-time").textContent === "Loading") setContent("update-time", []);
  const needsToken = error?.status === 401 || error?.status === 403;
  if (needsToken) showView("token-form");
  if (error?.status === 404) showView(null);
  getElement("error").hidden = !error || (needsToken && !sessionStorage.getItem("token"));
  setContent("error", [error && `Cannot update: ${error.message}`]);
  if (needsToken || error?.status === 404) getElement("health").hidden = true;
}

async function refresh() {
  clearTimeout(refreshTimer);
  takeTokenFromUrl();
  const number = ++refreshNumber;
  const database = getSelectedDatabase();
  if (!isSameSelection(database, formDatabase)) resetBranchForm(database);
  const checkRequest = fetchFailedChecks();
  checkRequest.then((checks) => {
    const lacksData = number === refreshNumber && updateTime === null && getElement("token-form").hidden;
    if (lacksData && checks.problems.length > 0) showOutdatedHealth(checks);
  });
  try {
    const draw = await (database === null ? loadOverview() : loadDatabase(database));
    const failedChecks = await checkRequest;
    // The fragment changes before the event that starts the next refresh.
    if (number !== refreshNumber || !isSameSelection(database, getSelectedDatabase())) return;
    showCurrentHealth([...failedChecks.problems, ...draw()]);
    showView(database === null ? "overview" : "database");
    showError(null);
    setContent("update-time", [`Updated ${new Date().toLocaleTimeString()}`]);
  } catch (error) {
    const failedChecks = await checkRequest;
    if (number !== refreshNumber) return;
    showOutdatedHealth(failedChecks);
    showError(error);
  }
  scheduleRefresh();
}

function scheduleRefresh() {
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(() => (document.hidden ? scheduleRefresh() : refresh()), REFRESH_INTERVAL_MS);
}

function changePage(newCursors) {
  cursors = newCursors;
  getElement("previous-page").disabled = getElement("next-page").disabled = true;
  ++refreshNumber;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refresh, 100);  // Combines keystrokes.
}

function resetBranchForm(database) {
  formDatabase = database;
  formNeedsToken = false;
  getElement("branch-form").reset();
  getElement("branch-form").hidden = true;  // Until the page shows that database.
  setContent("branch-status", []);
}

async function createBranch() {
  const name = getElement("branch-name").value;
  const lsn = getElement("branch-lsn").value.trim();
  const time = getElement("branch-time").value.trim();
  const database = formDatabase;
  getElement("create-branch").disabled = true;  // That also prevents a submission by Enter.
  setContent("branch-status", ["Creating the branch"]);
  let branch;
  try {
    branch = await fetchDocument("databases/-/branches", {}, { ...database, name, ...(lsn && { lsn }), ...(time && { time }) });
  } catch (error) {
    const isSamePage = isSameSelection(database, formDatabase);
    const subject = isSamePage ? "branch" : `branch ${name}`;
    setContent("branch-status", [error.status === undefined
      ? `No answer (${error.message}). The ${subject} may still be created.`
      : `Cannot create the ${subject}: ${error.message}`]);
    formNeedsToken = isSamePage && error.status === 403;
    refresh();
    return;
  } finally {
    getElement("create-branch").disabled = false;
  }
  location.hash = new URLSearchParams({ database_id: branch.id });
}

getElement("branch-form").addEventListener("submit", (event) => {
  event.preventDefault();
  createBranch();
});
getElement("search").addEventListener("input", () => changePage([""]));
getElement("order").addEventListener("change", () => changePage([""]));
getElement("previous-page").addEventListener("click", () => changePage(cursors.slice(0, -1)));
getElement("next-page").addEventListener("click", () => changePage([...cursors, nextCursor]));
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  formNeedsToken = false;
  refresh();
});
getElement("health").addEventListener("click", (event) => {
  if (!event.target.matches("a.standby")) return;
  event.preventDefault();
  location.assign(event.target.href + createFragmentWithToken());
});
setInterval(checkDataAge, AGE_CHECK_INTERVAL_MS);
addEventListener("hashchange", refresh);
refresh();
