# `--from-archive` changed `pd_lsn` of pages of release 0.1.0

Found by an independent test of upgrades, by a model.

## How it showed

The source had turned `wal_log_hints` on under release 0.1.0. After the recovery, a page had another `pd_lsn` at the same LSN.

## Cause

The copy computed each entry's cursor by the present rules. Only the stored cursors show that release 0.1.0 had turned hint logging on.

## Fix

Each copied entry keeps its stored cursor, so the readers of the new log decide as those of the former one did.

## Tests

`tests/compatibility/test_archive_recovery.py`.

## Cost

None. If the entry with that change is the last archived one, no stored cursor follows it, and the present rule applies.
