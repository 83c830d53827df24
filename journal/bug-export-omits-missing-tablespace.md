# `export` and reads ignore a tablespace that the base backup lacks

Found by an independent test of these fixes, by a model.

## How it showed

A standby has an in-place tablespace, and is backed up with `--format=tar --wal-method=none`. The import warns, and `wal follow` passes the backup's end.
`export` then succeeds without the tablespace's files, and `page get` returns zeros for its pages.

## Cause

[An earlier fix](bug-tablespace-check-needs-wal.md) defers the refusal of such a backup of a standby or a busy primary. Only `restore`, `mount` and `wal append`
make the deferred check.

## Fix

`export` makes the check after it has written the other files, and the `page` commands before they read from a user's tablespace.

**Still open** for the libraries, which get absent pages.

| Option | Objection |
|---|---|
| The import refuses whatever it cannot decide | That was the earlier behavior for an unchanged catalog page, and refused valid backups of standbys |
| A shard makes the check before it reports an absent key | The marker is in another shard, so every database's reads of absent keys would depend on that one |
| The import quarantines the tablespace's keys | A fork's creation does not end a quarantine, so a tablespace that the WAL creates would stay unreadable |

## Test

`tests/oracle/test_reads_of_missing_tablespace.py`. The read through a library is expected to fail.

## Cost

Two more requests for such a `page` command, which skips the check after 5 s.
