// Polls the admin API, and keeps the state of the page: token, search, paging and selected database.
import * as views from "./views.js";

const REFRESH_INTERVAL_MS = 2000;
// That request goes to every worker of every shard server.
const QUARANTINE_INTERVAL_MS = 10000;
const REQUEST_TIMEOUT_MS = 15000;
const PAGE_SIZE = 25;

const getElement = (id) => document.getElementById(id);
const setContent = (id, children) => getElement(id).replaceChildren(...children.filter(Boolean));
const getFragment = () => new URLSearchParams(location.hash.slice(1));

let cursors = [""];  // Of the pages up to the current one.
let nextCursor = null;
let quarantine = null;
let quarantineTime = -Infinity;
let refreshNumber = 0;
let refreshTimer;

// A fragment is never sent to a server. The token leaves it at once, so that links can be shared.
function takeTokenFromUrl() {
  const fragment = getFragment();
  if (!fragment.has("token")) return;
  sessionStorage.setItem("token", fragment.get("token"));
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
}

// This controller is a standby, which redirects the page. The fragment survives that.
function moveToActiveController(token) {
  const fragment = getFragment();
  if (token) fragment.set("token", token);
  history.replaceState(null, "", `#${fragment}`);
  location.reload();
}

async function fetchDocument(path, parameters = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`/v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    redirect: "manual",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.type === "opaqueredirect") {
    moveToActiveController(token);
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

// Both loaders return a function that draws the result.
async function loadOverview() {
  const listing = {
    search: getElement("search").value, order: getElement("order").value,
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
    setContent("databases", views.createDatabaseTable(activity.databases, quarantine));
    setContent("splits", views.createSplitTable(cluster.splits));
    setContent("nodes", views.createNodeTable(cluster, nodes));
  };
}

async function loadDatabase(database) {
  const [activity, entries] = await Promise.all(
    ["activity", "quarantine"].map((path) => fetchDocument(path, { database })));
  return () => setContent("database", views.createDatabaseView(activity.databases[0], entries));
}

function showView(id) {
  for (const other of ["token-form", "overview", "database"]) getElement(other).hidden = other !== id;
}

function showError(error) {
  const needsToken = error?.status === 401 || error?.status === 403;
  if (needsToken) showView("token-form");
  if (error?.status === 404) showView(null);
  getElement("error").hidden = !error || (needsToken && !sessionStorage.getItem("token"));
  setContent("error", [error && `Cannot update: ${error.message}`]);
  document.body.classList.toggle("is-stale", Boolean(error));
}

async function refresh() {
  clearTimeout(refreshTimer);
  takeTokenFromUrl();
  const number = ++refreshNumber;
  const database = getFragment().get("database");
  try {
    const draw = await (database === null ? loadOverview() : loadDatabase(database));
    if (number !== refreshNumber) return;
    draw();
    showView(database === null ? "overview" : "database");
    showError(null);
    setContent("update-time", [`Updated ${new Date().toLocaleTimeString()}`]);
  } catch (error) {
    if (number !== refreshNumber) return;
    showError(error);
  }
  scheduleRefresh();
}

// Drawing would discard selected text.
function scheduleRefresh() {
  clearTimeout(refreshTimer);
  const isPaused = () => document.hidden || getSelection().type === "Range";
  refreshTimer = setTimeout(() => (isPaused() ? scheduleRefresh() : refresh()), REFRESH_INTERVAL_MS);
}

function changePage(newCursors) {
  cursors = newCursors;
  getElement("previous-page").disabled = getElement("next-page").disabled = true;
  ++refreshNumber;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refresh, 100);  // Combines keystrokes.
}

getElement("search").addEventListener("input", () => changePage([""]));
getElement("order").addEventListener("change", () => changePage([""]));
getElement("previous-page").addEventListener("click", () => changePage(cursors.slice(0, -1)));
getElement("next-page").addEventListener("click", () => changePage([...cursors, nextCursor]));
getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  refresh();
});
addEventListener("hashchange", refresh);
refresh();
