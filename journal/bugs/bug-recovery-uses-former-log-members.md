# After a recovery, returning disks dropped a log that had moved

Found by an independent test of the operator's tools, by a model.

## How it showed

Two log servers of an idle database were drained. Later etcd was lost, and the log's three present servers started without their
mounts. `metadata recover` succeeded with the warning `too few copies of its log`, for which the runbook expects the disks to return.
When they did, the two new members erased their intact copies, without a message. A second recovery found one copy, and the log never
elected a leader. After three drains it found none. With at most one drain, or with a backup after the drains, the log resumed.

## Cause

If no server reports a copy, `plan_database` took the members from the database's backup. A change of members causes no backup,
so those of an idle database can be of any age. `ReplicaTable::load_routes` drops each replica that the routes do not list.

## Fix

If two or more log servers have started with other disks than the cluster's backup has, the recovery waits for a live database without any
copy, until the disks return or `--abandon` names it. A single copy can be that of a former member, so it also waits if one of those servers is
outside that copy's voters. A disk that `--lost` names never returns, and does not count.

The first version refused every database without a copy. The simulator showed within 150 seeds that this blocks a valid recovery: a
deletion can drop the log before it is in the backup.

Servers that started with empty directories before etcd was lost needed [another fix](bug-recovery-forgets-absent-disks.md).

| Option | Why not |
|---|---|
| Only a backup after each change of members | Leaves a window, and does nothing for an outdated copy |
| List every absent disk as a leaving member | The log's worker on it is unknown |
| A returning disk keeps the logs that no route lists | It would archive the logs of deleted databases again |

## Cost

If all three disks of a log have been replaced, the recovery of the other databases needs `--abandon`.

## Test

`test_log_resumes_when_its_disks_return` in `tests/faults/test_recovery_with_absent_disks.py`.
