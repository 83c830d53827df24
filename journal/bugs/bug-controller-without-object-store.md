# An active controller that alone lacked the object store, or all servers of a role, kept its term

Found by an independent test of the core, by a model.

## How it showed

`database lease --duration 86400` failed after 30 s, although the standby reached the store. Creations, deletions and retention waited too;
appends and reads continued. A controller that reached no log server, or no shard server, also kept its term, so that role had no failovers.

## Cause

`ActiveController::run` gave up the term only if no server at all answered.

## Fix

While the active controller lacks one of the three dependencies, it writes that to the etcd key `reachability` about once a second. After each
report a standby probes all three. It takes the term after three consecutive reports at which it reached everything that the holder did, and more.
A proper superset has no cycle, so a lasting partition causes no repeated takeovers. A takeover is safe at any time, because etcd fences the holder.

| Rejected option | Reason |
|---|---|
| Resign whenever a dependency is missing | Endless changes of term in a common outage, each of which delays failovers |
| Ask the holder by a request | A partition that separates it from the servers usually separates it from the standby too |
| Probe the object store every second | This was built first. `IdleDatabaseReachesEndOfLogAndThenCausesNoWork` failed with 120 requests. The holder now probes only during or after a backup, and after a failed probe |

## Tests

`test_standby_replaces_controller_without_store` in `tests/faults/test_degraded_servers.py`, and `tests/faults/test_controller_partition.py`.
`ReachabilityTest` also checks that a common outage, its end, and different partitions of both controllers change no term.

## Cost

A standby reads one more key twice a second. An active controller that stores backups reads one empty object a second. The takeover needs about
5 s for servers, and 12 s for a silent object store.

## Limits

A controller that reaches one server of each role keeps its term. While no controller reaches the store, a command's error can still
[name the standby](bug-error-names-standby.md).
