# `--from-archive` returned to a layer that a scrub had replaced

Found by an independent test of the operator's tools, by a model.

## How it showed

`scrub` repaired a layer and passed. All disks were lost before the next backup. The successor inherited the damaged layer.

## Cause

The scrub compared the stored backup with the last one that the controller had stored, and not with etcd. Without a log, a recovery adopts no later publication.

## Fix

The scrub, which verifies the backups after the repairs are published, stores each backup that differs from etcd.

## Rejected

Adopting later publications without a log can pass the end of the archive with their retention, which leaves no recoverable LSN.

## Tests

`test_scrub_stores_its_repair_in_the_backup` in `tests/faults/test_recovery_outcomes.py`. Four tests need a backup from before a scrub's repair, and now put that backup back.

## Cost

One backup for each changed database in a scrub. A repair that a read has caused reaches the backup with the next round of retention.
