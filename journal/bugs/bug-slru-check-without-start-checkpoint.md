# A backup without WAL could lack `pg_xact` unnoticed

Suspected from the code in a review by a model, and then reproduced. Fixed.

## How it showed

A backup had neither WAL nor a manifest, spanned a checkpoint, and had lost `pg_xact/0000` or `pg_multixact/members/0000`. Later records
changed the lost page, so it existed, with zeros for the older entries. `restore` exited 0.

## Cause

The check needs the first checkpoint of the backup. `pg_control` has a later one, so the import skipped the check.

## Fix

Such an import stores in the control page which SLRU pages the backup has. Redo of the first checkpoint record adds that checkpoint.
`restore` and `mount` then run the import's check.

| Other option | Outcome |
|---|---|
| Check against the later checkpoint | Refuses a healthy backup whose newest pages were created after their directory was copied |
| Check in `wal append` | A `write` token cannot read what was imported |
| Store a marker for each absent page | Only status pages have spare bytes |

## Tests

`tests/oracle/test_incomplete_backups.py`: `test_backup_without_wal_that_spans_a_checkpoint_is_checked`, with a control that also runs `verify`.

## Cost

The refusal comes at the restore, not at the import. The control page has a new structure in bytes that were zeros. Its redo is unchanged
for earlier imports, which stay unchecked.
