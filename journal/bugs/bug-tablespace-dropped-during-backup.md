# An import refuses a tar backup during which a tablespace was dropped

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it shows

`DROP TABLESPACE` runs after the start of `pg_basebackup --format=tar`, and before that tablespace is copied. The import fails with
`tablespace_map lists tablespace 16390, but pg_tblspc/16390 is missing`, and names a temporary directory of its own.

## Cause

The archive of that tablespace is empty. `TarBackupSource` creates a directory only for an entry, so `check_tablespace_links` does not find it.

## Fix

The import creates the directory of each tablespace that has an archive. If a manifest would reveal a lost file, it also accepts an empty tablespace
directory of a plain backup.

## Test

`tests/oracle/test_tablespace_dropped_during_backup.py`.

## Cost

None.
