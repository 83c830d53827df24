# An empty tablespace was refused or accepted according to its file type

Found by an independent review of these fixes, by a model.

## How it shows

A valid backup through `pg_backup_start`, with its WAL, was refused if it spanned the drop of a linked tablespace. One without WAL, and with an empty directory
in place of the link, was imported with a warning, and the libraries read absent pages.

## Cause

[An earlier fix](bug-empty-tablespace-directory.md) refused every link without a version directory, before reading the WAL, and no real directory.

## Fix

Such a link is accepted if the backup's WAL creates or drops the tablespace. A real directory can come from a valid tar backup, so the warning stays, and
[the shards refuse the reads](bug-export-omits-missing-tablespace.md#second-fix).

## Test and cost

`tests/oracle/test_tablespace_without_version_directory.py`. The refusal of an empty link now comes at the end of the import.
