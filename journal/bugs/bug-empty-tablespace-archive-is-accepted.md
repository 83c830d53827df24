# An import accepted a tablespace archive without entries

Found by an independent test of these fixes, by a model.

## How it showed

A tar backup has no manifest, and the first block of a tablespace's archive is zeros. The import, `wal append` and `restore` succeed. A table in that
tablespace has 57 of its 10,001 rows: those of the one page that the WAL has an image of. Release 0.2.0 refuses the backup.

## Cause

Zeros end a tar archive. Since [an earlier fix](bug-tablespace-dropped-during-backup.md), `open_backup_directory` creates the directory of each tablespace that
has an archive. No check then finds the tablespace missing, although `pg_tablespace` has its row and the WAL does not drop it.

## Fix

The import creates only `pg_tblspc/OID`, without its version directory. The [comparison with `pg_tablespace`](bug-tablespace-check-needs-wal.md) then
requires that the WAL drops the tablespace.

## Test

`tests/oracle/test_empty_tablespace_archive.py`.

## Cost

None.
