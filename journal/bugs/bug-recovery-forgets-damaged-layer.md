# `metadata recover` undid a repair from the log

Found by an independent test of these fixes, by a model.

## How it showed

`scrub` repaired a layer from the log, and etcd was lost before the database's next backup. The recovery installed the damaged layer
again. Retention then released its log before anything read the block, and the page failed with `corruption` permanently.

## Cause

The [earlier fix](bug-recovery-undoes-repair.md) left out repairs from the log, because the log outlasts the backup. It does, but the
backup's manifest does not know the damage, so nothing repeated the repair.

## Fix

The recovery verifies the CRC of each file of the backup's manifest that a newer manifest lacks, and lists the failures in
`damaged_files` of its copy of the manifest. The shard repairs them when it loads that manifest.

| Option | Why not |
|---|---|
| Restore the file under its name, as after a repair from a copy | The log need not reproduce a merged layer byte for byte |
| A backup directly after the repair | Fails if etcd is already lost |
| Verify every layer in the recovery | The cluster would be down for as long as a whole scrub |

## Tests

`test_recovery_repeats_a_repair_from_the_log` in `tests/faults/test_recovery_with_damage.py`.

## Cost

A recovery reads the backup's layers that repairs and compactions have replaced since, one file at a time for each database.
After a large compaction it takes that much longer.
