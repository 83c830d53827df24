# A recovery called a current backup outdated

Found by an independent test of the operator's tools, by a model.

## How it showed

A manifest of the backup and one of its layers were missing, and etcd was lost. The recovery of the whole cluster failed and advised
`--abandon`, although the whole log was retained.

## Cause

The [check for an outdated backup](bug-recovery-from-outdated-backup.md) took the two missing objects for a collection.

## Fix

The two cases look the same, so the check now asks whether the difference matters. It accepts a missing layer if the log still has its
entries and retention relies on no image in it. The shard then repairs it. A review, by a model,
pointed out that this has to precede the release of the log, so a manifest repair now checks that the files of a saved manifest exist. Every other case is still refused, which keeps the newer layers.

## Tests

`test_recovery_tolerates_missing_objects_that_the_log_can_replace` in `tests/faults/test_recovery_with_damage.py`.

## Cost

An outdated backup whose layers the log can reproduce is accepted, with its earlier leases and retention window.
