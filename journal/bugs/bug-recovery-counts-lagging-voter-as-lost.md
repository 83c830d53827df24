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
