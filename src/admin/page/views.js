// Converts the documents of the admin API to elements.
import {
  createBadge, createElement, createNote, createTable, createTile, formatBytes, formatCount, formatDuration,
} from "./elements.js";

const HASH_COUNT = 2 ** 32;
const VISIBLE_WRITER_COUNT = 10;
const MIN_STALL_US = 1e6;
const VISIBLE_NODE_COUNT = 20;
const VISIBLE_QUARANTINE_COUNT = 5;
// One read weighs as much as this many ingested bytes, as in the controller's default load.
const BYTES_PER_READ = 200e6 / 60e3;
const STATE_CLASSES = {
  active: "good", committed: "good", up: "good", sealed: "muted", standby: "muted",
  staged: "warning", running: "warning", draining: "warning", aborted: "warning",
  down: "bad", lost: "bad", unavailable: "bad",
};
const LOAD_COLUMNS = [
  ["Read attempts/s", "number", (row) => formatCount(row.reads_per_second)],
  ["Ingest", "number", (row) => formatBytes(row.ingested_bytes_per_second, "/s")],
];
const LATENCY_COLUMNS = [
  ["Read p50 / p99", "number", (database) => formatLatency(database.read_latency)],
  ["Commit p50 / p99", "number", (database) => formatLatency(database.commit_latency)],
];

const sumField = (rows, field) => rows.reduce((sum, row) => sum + (row[field] ?? 0), 0);
const computeLoad = (shard) =>
  shard.reads_per_second * BYTES_PER_READ + shard.ingested_bytes_per_second;
const createStateBadge = (state) => createBadge(state, STATE_CLASSES[state]);
const isUnavailable = (shard) => shard.is_reachable === false;
const escapeCharacter = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
const parseHashRange = (shard) => shard.hash_range.split("-").map((text) => parseInt(text, 16));

// A stalled request is in no quantile yet.
function formatLatency(latency) {
  if (!latency) return null;
  const isStalled = latency.max_pending_us >= Math.max(MIN_STALL_US, latency.p99_us);
  if (isStalled) return `pending for ${formatDuration(latency.max_pending_us)}`;
  return latency.count > 0 ? `${formatDuration(latency.p50_us)} / ${formatDuration(latency.p99_us)}` : null;
}

// JSON replaces the bytes of a name that are not UTF-8, so only an ID can address that database.
function createDatabaseLink(name, id, hasUtf8Name = !name.includes("\ufffd")) {
  const className = "database-name";
  const text = (/^\s|\s\s|\s$/.test(name) ? JSON.stringify(name) : name)
    .replace(/^\p{Default_Ignorable_Code_Point}+$/u, (match) => [...match].map(escapeCharacter).join(""));
  if (!hasUtf8Name && !id) return createElement("span", { className }, text);
  const href = `#${new URLSearchParams(id ? { database_id: id } : { database: name })}`;
  return createElement("a", { className, href }, hasUtf8Name ? text : `${text} (ID ${id})`);
}

function createLongTable(id, columns, rows, visibleCount) {
  const remainder = rows.slice(visibleCount);
  const isOpen = document.getElementById(id)?.open ?? false;
  return [
    createTable(columns, rows.slice(0, visibleCount)),
    remainder.length > 0 && createElement("details", { id, open: isOpen },
      createElement("summary", {}, `${formatCount(remainder.length)} more`),
      createTable(columns, remainder)),
  ];
}

function summarizeDatabase(database, quarantine) {
  const lags = database.shards.filter((shard) => shard.state === "active")
    .map((shard) => shard.lag_bytes);
  const entries = quarantine?.entries.filter((entry) => entry.database === database.name) ?? [];
  return {
    ...database,
    shard_count: database.shards.filter((shard) => shard.state === "active").length,
    reads_per_second: sumField(database.shards, "reads_per_second"),
    ingested_bytes_per_second: sumField(database.shards, "ingested_bytes_per_second"),
    lag_bytes: lags.includes(null) ? null : Math.max(0, ...lags),
    max_load: Math.max(1, ...database.shards.map(computeLoad)),
    quarantined_ids: new Set(entries.map((entry) => entry.shard_id)),
  };
}

function createRangeBar(database, shards, isLarge) {
  return createElement("div", { className: isLarge ? "ranges large" : "ranges" }, shards.map((shard) => {
    const [first, last] = parseHashRange(shard);
    const load = computeLoad(shard);
    const percent = load === 0 ? 0 : 15 + 85 * (load / database.max_load);
    const range = createElement("div", {
      className: `range ${shard.state}`,
      title: `Shard ${shard.id}, ${shard.state}, ${shard.hash_range}, on ${shard.server ?? "no server"}, ` +
        `${formatCount(shard.reads_per_second)} reads/s`,
    }, isLarge && String(shard.id));
    range.classList.toggle("is-dark", percent > 70 && shard.state === "active");
    range.classList.toggle("is-quarantined", database.quarantined_ids.has(shard.id));
    range.style.left = `${100 * first / HASH_COUNT}%`;
    range.style.width = `${100 * (last - first + 1) / HASH_COUNT}%`;
    range.style.setProperty("--load", `${percent}%`);
    return range;
  }));
}

// parent_id is the left parent of a merged shard. The right one is its latest predecessor with the same end.
function listParentIds(database, shard) {
  if (shard.parent_id === null) return [];
  const [first, last] = parseHashRange(shard);
  const rightParent = database.shards.findLast((other) => other.id < shard.id && parseHashRange(other)[1] === last);
  const isMerged = rightParent !== undefined && parseHashRange(rightParent)[0] > first;
  return isMerged ? [shard.parent_id, rightParent.id] : [shard.parent_id];
}

// Returns one bar for each generation of splits and merges, so that children lie below their parents.
function createSplitTree(database) {
  const depths = new Map();
  const generations = [];
  for (const shard of database.shards) {
    const depth = Math.max(-1, ...listParentIds(database, shard).map((id) => depths.get(id) ?? -1)) + 1;
    depths.set(shard.id, depth);
    (generations[depth] ??= []).push(shard);
  }
  return generations.map((shards) => createRangeBar(database, shards, true));
}

function createDatabaseBadges(database) {
  const hasShard = (predicate) => database.shards.some(predicate);
  return [
    (hasShard(isUnavailable) || database.is_log_reachable === false) && createStateBadge("unavailable"),
    database.writer_slowdown !== null && createBadge("slowed", "warning"),
    database.branch && createBadge("branch", ""),
    database.quarantined_ids.size > 0 && createBadge("quarantine", "bad"),
    hasShard((shard) => shard.state === "staged") && createBadge("splitting", "warning"),
    hasShard((shard) => shard.hot_stripe !== null) && createBadge("hot stripe", "warning"),
  ];
}

export function createTotals(cluster, nodes, quarantine) {
  const servers = nodes.filter((node) => !node.is_lost);
  const upCount = servers.filter((node) => node.is_up).length;
  const quarantineText = quarantine?.unreachable_servers.length > 0
    ? (quarantine.entry_count > 0 ? `at least ${formatCount(quarantine.entry_count)}` : "unknown")
    : formatCount(quarantine?.entry_count) ?? "–";
  return [
    createTile("Servers up", `${upCount} of ${servers.length}`, upCount < servers.length ? "bad" : ""),
    createTile("Databases", formatCount(cluster.database_count)),
    createTile("Shards, with sealed", formatCount(cluster.shard_count)),
    createTile("Read attempts/s", formatCount(sumField(cluster.shard_servers, "reads_per_second"))),
    createTile("Ingest, all replicas",
      formatBytes(sumField(cluster.shard_servers, "ingested_bytes_per_second"), "/s")),
    createTile("Quarantined copies", quarantineText, quarantine?.entry_count > 0 ? "bad" : ""),
  ];
}

export function createQuarantineSection(quarantine) {
  if (!quarantine || quarantine.entry_count + quarantine.unreachable_servers.length === 0) return [];
  const { entries, entry_count: entryCount, unreachable_servers: unreachable } = quarantine;
  const columns = [
    ["Database", "text", (entry) => createDatabaseLink(entry.database)],
    ["Shard", "number", (entry) => entry.shard_id],
    ["Server", "", (entry) => entry.server],
    ["Page", "code", (entry) => entry.keys],
    ["From LSN", "code", (entry) => entry.first_lsn],
    ["Cause", "text", (entry) => entry.cause],
  ];
  return [createElement("section", { className: entryCount > 0 ? "bad" : "" },
    createElement("h2", {}, "Quarantined pages"),
    entryCount > 0 && createLongTable("more-quarantine", columns, entries, VISIBLE_QUARANTINE_COUNT),
    entryCount > entries.length && createNote(`${entries.length} of ${formatCount(entryCount)} are listed.`),
    unreachable.length > 0 && createNote(`Unknown for ${unreachable.join(", ")}: no answer.`))];
}

export function createSlowedWriterSection(databases, count = databases.length) {
  if (databases.length === 0) return [];
  const columns = [
    ["Database", "text", (database) => createDatabaseLink(database.name, database.id)],
    ["Cause", "code", (database) => database.writer_slowdown.cause],
    ["Explanation", "text", (database) => database.writer_slowdown.description],
    ["For", "number", ({ writer_slowdown: { duration_ms: ms } }) => (ms === null ? null : formatDuration(1000 * ms))],
    LATENCY_COLUMNS[1],
  ];
  return [createElement("section", { className: "warning" },
    createElement("h2", {}, "Slowed writers"),
    createLongTable("more-writers", columns, databases, VISIBLE_WRITER_COUNT),
    count > databases.length && createNote(`${databases.length} of ${formatCount(count)} are listed.`))];
}

function describeEmptyListing({ search, order }) {
  if (order === "load") return `No ${search ? "matching " : ""}database is in use; this order omits idle ones.`;
  return search ? "No database matches." : "There is no database to list.";
}

export function createDatabaseTable(databases, quarantine, listing) {
  if (databases.length === 0) return [createNote(describeEmptyListing(listing))];
  const isUnsealed = (shard) => shard.state !== "sealed";
  return [
    createTable([
      ["Name", "text", (database) => createDatabaseLink(database.name, database.id, database.has_utf8_name)],
      ["Shards", "number", (database) => database.shard_count],
      ["Hash ranges", "wide", (database) => createRangeBar(database, database.shards.filter(isUnsealed), false)],
      ...LOAD_COLUMNS,
      ["Lag", "number", (database) => formatBytes(database.lag_bytes)],
      ...LATENCY_COLUMNS,
      ["", "", createDatabaseBadges],
    ], databases.map((database) => summarizeDatabase(database, quarantine))),
    createNote("Each segment is a shard: the stronger its blue, the more of the database's load it has. " +
      "Lag is the committed WAL that the slowest shard has not ingested. Latencies are of the last 5 to 10 s."),
  ];
}

export function createSplitTable(splits) {
  if (splits.length === 0) return [createNote("None since this controller became active.")];
  return [createTable([
    ["Database", "text", (split) => createDatabaseLink(split.database)],
    ["Shards", "", (split) => `${split.parent_id} → ${split.child_ids.join(", ")}`],
    ["State", "", (split) => createStateBadge(split.state)],
    ["Cutover LSN", "code", (split) => split.cutover_lsn],
    ["Time", "number", (split) => new Date(split.unix_time_ms).toLocaleString()],
  ], splits)];
}

function listNodeStates(node) {
  if (node.is_lost) return ["lost"];
  if (node.role === "controller" && node.is_up) return [node.is_active ? "active" : "standby"];
  return [node.is_up ? "up" : "down", ...(node.is_draining ? ["draining"] : [])];
}

// Nodes that are down or draining come first.
export function createNodeTable(cluster, servers) {
  const loads = new Map(cluster.shard_servers.map((server) => [server.name, server]));
  const getRank = (node) => (node.is_lost ? 2 : Number(node.is_up && !node.is_draining));
  const nodes = [
    ...cluster.controllers.map((controller) => ({ ...controller, role: "controller" })),
    ...servers.map((server) => ({ ...server, ...loads.get(server.name) })),
  ].sort((left, right) => getRank(left) - getRank(right));
  return createLongTable("more-nodes", [
    ["Name", "", (node) => node.name],
    ["Role", "", (node) => node.role],
    ["State", "", (node) => listNodeStates(node).map(createStateBadge)],
    ["Zone", "text", (node) => node.zone || null],
    ["Address", "code", (node) => node.address],
    ["Replicas", "number", (node) => formatCount(node.replica_count)],
    ["Leader of", "number", (node) => formatCount(node.leader_count)],
    ...LOAD_COLUMNS,
    ["Busiest worker", "number", (node) => (node.load_percent === undefined ? null : `${node.load_percent}%`)],
  ], nodes, VISIBLE_NODE_COUNT);
}

function createShardTable(database) {
  return createTable([
    ["Shard", "", (shard) => shard.id],
    ["State", "", (shard) => [
      createStateBadge(isUnavailable(shard) ? "unavailable" : shard.state),
      database.quarantined_ids.has(shard.id) && createBadge("quarantine", "bad"),
      database.writer_slowdown?.shard_id === shard.id && createBadge("slows the writer", "warning"),
      shard.hot_stripe !== null && createBadge(`hot stripe ${shard.hot_stripe}`, "warning"),
    ]],
    ["Parent", "", (shard) => listParentIds(database, shard).join(", ") || null],
    ["Hash range", "code", (shard) => shard.hash_range],
    ["From LSN", "code", (shard) => shard.start_lsn],
    ["To LSN", "code", (shard) => shard.end_lsn],
    ["Servers", "", (shard) => shard.replicas.join(", ") || null],
    ["Partitions", "number", (shard) => shard.partitions.length],
    ["Stored", "number", (shard) => (shard.stored_bytes === 0 ? "no layers yet" : formatBytes(shard.stored_bytes))],
    ...LOAD_COLUMNS,
    ["Lag", "number", (shard) => formatBytes(shard.lag_bytes)],
  ], database.shards);
}

function describeParent({ parent_name: name, branch }) {
  if (name === undefined) return "Branch point";
  return name === null ? "Branch of a deleted database" : ["Branch of ", createDatabaseLink(name, branch.parent_id)];
}

// The fragment's `after` is the cursor of the page of branches.
function createBranchSection(parentId, { databases, next_cursor: nextCursor, isFirstPage }) {
  const createPageLink = (text, cursor) => createElement("a",
    { href: `#${new URLSearchParams({ database_id: parentId, ...(cursor && { after: cursor }) })}` }, text);
  return createElement("section", { id: "branches" },
    createElement("h2", {}, "Branches"),
    createTable([
      ["Name", "text", (branch) => createDatabaseLink(branch.name, branch.id, branch.has_utf8_name)],
      ["Branch point", "code", (branch) => branch.branch.lsn],
    ], databases),
    createElement("p", {}, !isFirstPage && createPageLink("First page"), " ",
      nextCursor !== null && createPageLink("Next page", nextCursor)));
}

// branches is undefined for a database's token, which can list no other database.
export function createDatabaseView(activity, quarantine, branches) {
  const database = summarizeDatabase(activity, quarantine);
  return [
    createElement("h2", {}, branches ? [createElement("a", { href: "#" }, "Databases"), " / "] : null, database.name,
      createElement("span", { className: "muted" }, ` (ID ${database.id})`)),
    createElement("div", { className: "tiles" },
      createTile("Commit LSN", database.commit_lsn ?? "no answer", database.commit_lsn ? "" : "bad"),
      createTile("Retention LSN", database.retention_lsn),
      createTile("Log leader", database.log_leader),
      ...(database.branch ? [createTile(describeParent(database), database.branch.lsn)] : [])),
    createElement("div", { className: "tiles" },
      ...LOAD_COLUMNS.map(([heading, , getContent]) => createTile(heading, getContent(database))),
      createTile("Lag", formatBytes(database.lag_bytes) ?? "–"),
      ...LATENCY_COLUMNS.map(([heading, , getContent]) => createTile(heading, getContent(database) ?? "–"))),
    ...createSlowedWriterSection([database].filter((row) => row.writer_slowdown)),
    ...createQuarantineSection(quarantine),
    createElement("section", {},
      createElement("h2", {}, "Hash ranges"),
      createSplitTree(database),
      createElement("div", { className: "axis muted" },
        ["00000000", "80000000", "ffffffff"].map((text) => createElement("code", {}, text))),
      createNote("Children lie below their parent. Blue: active, by load. Amber: staged by a running split. " +
        "Outline: sealed, serves older LSNs. Red border: has quarantined pages.")),
    createElement("section", {}, createElement("h2", {}, "Shards"), createShardTable(database)),
    (branches?.databases.length > 0 || branches?.isFirstPage === false) &&
      createBranchSection(database.id, branches),
  ];
}
