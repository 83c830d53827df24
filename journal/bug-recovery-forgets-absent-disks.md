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

Open: the same faults after a move whose backup was not stored, as when all servers stop within that second or the object store is down.

## Test

The cases `starts_before_recovery` of `tests/faults/test_recovery_with_absent_disks.py`.
`test_returning_disks_keep_a_log_whose_move_has_no_backup` is expected to fail.
