# Returning disks dropped a moved log if their servers had run without them

Found by an independent test of these fixes, by a model.

## How it showed

A log had moved since its backup. Its servers ran without their mounts, and etcd was then recovered. When the disks returned, two of the three copies were erased.

## Cause

The recovery finds absent disks by a comparison with the backup of the cluster, which already had the empty ones.

## Fix

The controller stores a database's backup 1 s after a change of its log's members. With too few copies, a recovery also lists the backup's
members, leaving ones included, so none of them erases its copy. That costs one backup for each moved replica.

Refusing every log without a copy was [tried](bug-recovery-uses-former-log-members.md), and blocks the recovery of an unfinished deletion.

That left a move whose backup was not stored, as when all servers stop within that second. So the cluster's backup now also names each former disk
of a server for as long as a log lists it. The recovery counts those as absent, and waits as if the servers had not run before. They are
further records of the same name, before the current one, so the format is unchanged.

| Option | Why not |
|---|---|
| Remember every disk that was ever replaced | After two replacements, each unfinished deletion would block a recovery |
| Keep the former members until the backup is stored | Drains would wait for the object store |
| A returning disk keeps copies that no route lists | The log would still not resume, and nothing would free the copy |

## Cost

A scan of all databases when a server's record changes, and once a second while a log lists a former disk.
If such disks never return, a log without copies needs `--abandon`.

## Tests

`tests/faults/test_recovery_with_absent_disks.py`: the cases `starts_before_recovery`, and `test_returning_disks_keep_a_log_whose_move_has_no_backup`.
