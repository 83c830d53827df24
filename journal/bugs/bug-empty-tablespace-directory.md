# An import accepted a tablespace link to an empty directory

Found by an independent test of these fixes, by a model. It is a regression of [the fix for empty archives](bug-empty-tablespace-archive-is-accepted.md).

## How it showed

A backup of a busy primary through `pg_backup_start` has no WAL, and a tablespace's link leads to an empty mount point. The import only warns. After `wal follow`,
a library reads the tablespace's pages as absent. Before that fix, the import failed.

## Cause

`list_database_directories` skips a tablespace without its version directory in every backup that has a `tablespace_map`, not only in an extracted tar backup.

## Fix

The exception for a backup with a `tablespace_map` applies only if `pg_tblspc/OID` is no link, as after the extraction of a tar backup.

## Test

`tests/oracle/test_empty_tablespace_directory.py`.

## Cost

None.
