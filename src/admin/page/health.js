// Derives the line of overall health from the documents of the admin API.

const CHECK_LABELS = { etcd: "etcd", object_store: "the object store", leadership: "the active controller" };
const VISIBLE_NAME_COUNT = 5;

// Returns no problem if names is empty.
function describeNames(label, names, isPartial = false, count = names.length) {
  if (names.length === 0) return [];
  const hiddenCount = count - VISIBLE_NAME_COUNT;
  const suffix = hiddenCount > 0 ? ` and ${isPartial ? "at least " : ""}${hiddenCount} more` : "";
  return [`${label} ${names.slice(0, VISIBLE_NAME_COUNT).join(", ")}${suffix}`];
}

// readiness is the document of /health/ready.
export function listFailedChecks(readiness) {
  const failures = Object.entries(CHECK_LABELS).map(([name, label]) => [label, readiness.checks[name]])
    .filter(([, cause]) => cause !== "ok");
  const isRepeated = (cause, index) => failures.slice(0, index).some(([, earlier]) => cause.includes(earlier));
  return failures.map(([label, cause], index) =>
    `the check of ${label} fails${isRepeated(cause, index) ? "" : ` (${cause})`}`);
}

export function listNodeProblems(cluster, servers) {
  // A server that is marked as lost is a problem until its replicas are replaced.
  const nodes = [...cluster.controllers, ...servers.filter((node) => !node.is_lost || node.replica_count > 0)];
  const count = cluster.unavailable_database_count;
  return [
    ...describeNames("down:", nodes.filter((node) => !node.is_up).map((node) => node.name)),
    ...(count > 0 ? [`${count} of ${cluster.database_count} databases lack servers`] : []),
    ...cluster.capacity.filter((entry) => entry.lacks_capacity_for_zone_loss).map((entry) =>
      `after the loss of a zone, each ${entry.role} would be ${entry.utilization_after_zone_loss_percent}% busy`),
  ];
}

export function listWriterProblems(databases, count = databases.length) {
  const names = databases.filter((database) => database.writer_slowdown)
    .map((database) => `${JSON.stringify(database.name)} (${database.writer_slowdown.description})`);
  return describeNames(count > 1 ? "slowed writers:" : "slowed writer:", names, false, count);
}

export function listDatabaseProblems(databases, quarantine, isPartial = false) {
  const listNames = (predicate) => databases.filter(predicate).map((database) => JSON.stringify(database.name));
  return [
    ...describeNames("no answer from the log of",
      listNames((database) => database.is_log_reachable === false), isPartial),
    ...describeNames("unavailable shards in",
      listNames((database) => database.shards.some((shard) => shard.is_reachable === false)), isPartial),
    ...(quarantine.entry_count > 0 ? ["reads of quarantined pages fail"] : []),
  ];
}
