# An import of a standby reuses a slot that does not retain the backup's WAL

Found by an independent test of the clients and connectors, by a model. Fixed. [An earlier fix](bug-source-import-reuses-lost-slot.md) has missed this case.

## How it shows

A database that followed a standby is deleted, and created again with `--source` while its slot still exists. The import succeeds. After the standby's next
restartpoint, `wal follow` fails with `requested WAL segment has already been removed`, so the database never becomes readable.

## Cause

A standby's backup starts at its last restartpoint, and the earlier follower has advanced the slot beyond that. `BackupSlot::create_slot` keeps every slot
that has a restart LSN.

## Fix

Once the backup has started, the import replaces a slot that was ahead of its start. A new slot reserves the WAL from the current restartpoint.

That rule has since been replaced: the import [refuses every slot that retains WAL](bug-import-adopts-slot-of-other-follower.md).

## Test

`tests/oracle/test_slot_ahead_of_backup.py`.

## Cost

One more connection in that case. The import fails if such a slot is in use.
