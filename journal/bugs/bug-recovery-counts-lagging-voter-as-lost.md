# A recovery counted a voter without the log's first entry as a lost disk

Found on real processes by [an independent test of the operator's tools](../independent-test-of-operations-2.md), by a model.

## How it showed

One log server hung just before a database was created. Then etcd and another server's disk were lost. The recovery warned `too few copies`, although the log elected a leader.
`--from-archive` replaced the database by an empty one, and the next step of the manual deletes the complete log.

## Cause

The recovery counted each voter without a copy as lost. An election counts a voter with the same disk and an undamaged journal as complete.

## Fix

A worker's inventory states whether its journal is intact, and lists its empty replicas that are incomplete, such as those that have left a log. `count_lost_voters` uses both, also for the checks of gaps and rollbacks.

The proposal, to count every intact disk, was too wide. A server that has applied a deletion or has left the log can have an intact disk without a copy too. So the voter must be the only such one,
since a commit can miss only one, and the backup must list it.

## Test and cost

`test_voter_without_the_first_entry_is_no_lost_disk` in `tests/faults/test_replaced_databases.py`. The inventory has two more fields in version 8; without them, the former count applies.

## A regression: a voter that had deleted the log

Found on real processes by an independent test of this fix, by a model. One voter was down, and a deletion reached the other two but not the read-only store. Then etcd and one of those two disks were lost.
The only empty voter counted as lagging, so the database returned without a warning, and without the commits that the absent voter had missed. Before the fix there was a warning, but the election counted that voter as complete too.

A worker now treats a log whose deletion is in its journal as incomplete, in its inventory and in an election. The log then has no leader, and `--from-archive` replaces it.
The journal keeps a deletion only as long as its segment, so a copy of the store from long before a deletion can still bring back an outdated voter's log.
The test is `test_voter_that_has_deleted_the_log_is_a_lost_disk`.
