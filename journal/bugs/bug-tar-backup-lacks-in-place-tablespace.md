# A tar backup was imported without its in-place tablespace

Seen in an independent test by a model. Fixed.

## How it showed

The import and the restore exited 0, and the restored server lacked the files of a table. Every restored server that has tablespaces
has in-place ones, so a backup of a restore is enough.

## Cause

PostgreSQL 15 omits in-place tablespaces when it writes a `tablespace_map`. With 15.18, the tablespace is in no archive, the map is empty,
and the manifest agrees with the archives. The manual only warned of this.

## Fix

Only the catalog `pg_tablespace` shows the loss. In a backup with a `tablespace_map`, the import reads that catalog as its pages pass, and
refuses a committed row without a directory. A tablespace that is created or dropped during the backup looks the same, so the backup's WAL
excuses those.

| Other option | Outcome |
|---|---|
| Refuse `allow_in_place_tablespaces` in the configuration | Refuses healthy backups, and a session can set it |
| Check at each restore, where the catalog is consistent | Too late for a new backup, and it would withhold the other tables |
| Check every backup | Refuses a plain backup of a server that runs without a tablespace's link, which is a faithful copy |

## Tests

`tests/oracle/test_incomplete_backups.py`. Its control found that the first version refused a tablespace that the WAL creates.

## Cost

Without WAL in the backup, the refusal can [come later](bug-tablespace-check-needs-wal.md). Earlier imports are not checked: compare
`pg_tablespace` with `pg_tblspc` in a restore.
