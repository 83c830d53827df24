# `restore` requires a segment of `pg_commit_ts` that `VACUUM` has removed

Found by an independent test of these fixes, by a model. [An earlier fix](bug-slru-truncation-during-backup.md) has missed this case.

## How it shows

During a backup without WAL, the transaction IDs cross a segment boundary of `pg_commit_ts`, a checkpoint runs, and then `VACUUM FREEZE` of all
databases removes the old segment. Stock recovery and the import succeed. But below the source's next checkpoint, `restore` fails with
`corruption: pg_commit_ts/0000 is missing or too short`. Later LSNs can be restored, and release 0.2.0 restores this one too.

## Cause

`check_coverages` compares the segment with `oldest_transaction.id`, which only a checkpoint or a truncation of `pg_xact` advances. A segment of
`pg_xact` has 40 times as many IDs, so most truncations of `pg_commit_ts` advance only `oldest_commit_timestamp_id`.

## Fix

A segment is obsolete if either ID has passed it. It costs nothing.

## Test

`tests/oracle/test_freeze_after_backup_checkpoint.py`.
