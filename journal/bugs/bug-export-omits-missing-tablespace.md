# `export` and reads ignore a tablespace that the base backup lacks

Found by an independent test of these fixes, by a model. Fixed, except for the two cases under "What remains".

## How it showed

A standby has an in-place tablespace, and is backed up with `--format=tar --wal-method=none`. The import warns, and `wal follow` passes the backup's end.
`export` then succeeds without the tablespace's files, and `page get` returns zeros for its pages.

## Cause

[An earlier fix](bug-tablespace-check-needs-wal.md) defers the refusal of such a backup of a standby or a busy primary. Only `restore`, `mount` and `wal append`
make the deferred check.

## Fix

`export` makes the check after it has written the other files, and the `page` commands before they read from a user's tablespace.

## Second fix

The libraries still got absent pages. A shard now makes the check before it returns an absent page, a map page or a size of a user's tablespace, or a listing
of forks. Any other page starts from an image or an initialization in the WAL, and is right. A worker keeps the result "none is missing", also for an idle database.
`export` bypasses that refusal to write the other files, and now also compares `pg_tablespace` with the stored tablespaces, as `restore` does.

| Rejected option | Objection |
|---|---|
| The import refuses whatever it cannot decide | That was the earlier behavior for an unchanged catalog page, and refused valid backups of standbys |
| A shard makes the check before it reports any absent key or size | The marker is in another shard, so every imported database would depend on that one |
| The import quarantines the tablespace's keys | A fork's creation does not end a quarantine, so a tablespace that the WAL creates would stay unreadable |
| A flag in the control page, which each worker reads anyway | Stored imports lack it, and a worker that gets its readable range from the log does not see it |

## What remains

- A file copy of a database, as by `ALTER DATABASE ... SET TABLESPACE`, carries the absent pages into another tablespace. If the missing one is then dropped,
  no check finds the loss, also in a restore.
- If the import has seen no row because the catalog was rewritten, only `restore`, `mount` and `export` find the loss.

## Test

`tests/oracle/test_reads_of_missing_tablespace.py`, where the file copy is expected to fail, and `test_restore_finds_a_row_that_the_backup_lacks`.

## Cost

Two more requests for such a `page` command, which skips the check after 5 s. In any imported database, a worker's first absent page, map page or size of a user's
tablespace needs the shard of the page `0/10/10`, unless [its prefetch](bug-tablespace-read-needs-other-shard.md) has succeeded. If that page is lost for good, those reads and listings fail. Reads of `pg_default` and `pg_global` are unaffected.

## Fix in 0.3.0

[The validation](../database-validation.md) replaces these checks, and refuses the whole database at its consistency point. Nothing remains. Test: `tests/oracle/test_validation.py`.
