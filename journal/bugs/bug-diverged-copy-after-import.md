# Directly after an import, a diverged copy's WAL was accepted

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

Two servers started from one image. One was imported, and the first `wal append` named the other's WAL. A restore had rows of
both.

## Cause

The cursor of an import has no last record, so any first record was accepted. The label's checkpoint was compared only with
WAL inside the backup.

## Fix

The [pending backup](bug-timeline-fork-within-backup.md) requires the checkpoint record. The check of stock recovery, its LSN
and its redo LSN, is too weak here: a backup starts a new segment, so two copies that both take one have the same checkpoint
and end record at the same LSNs. The checkpoint's time and counters must therefore equal those in `pg_control`, unless a
later checkpoint has replaced them there.

A review by a model showed that this exception covers every backup that outlasts `checkpoint_timeout`. The log now requires
the checkpoint of `pg_control` at its own LSN, whichever it is, and a `BACKUP_END` exactly at the manifest's end. A copy
whose `pg_control` is from after `pg_backup_stop` is therefore refused. `tests/oracle/test_similar_histories.py` has the
test.

## Tests

`tests/oracle/test_source_history.py`: `test_first_wal_of_a_diverged_copy_is_refused`.

## Cost

`wal append` appends nothing, and exits 1, while its directory ends between the start of the backup and its checkpoint
record. Stock recovery does not start then either.
