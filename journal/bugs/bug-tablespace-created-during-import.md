# `--source` failed if a tablespace was created meanwhile

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

The import sent all pages, and then failed with `cannot list .../pg_tblspc/16388/PG_15_202209061`.

## Cause

The server sends a link for the new tablespace, but no archive. The link became an empty directory.

## Fix

The streamed import removes empty tablespace directories, since the backup's WAL creates them. A tar backup in files keeps
the refusal: there, a link without an archive can mean a missing file.

## Tests

`tests/oracle/test_import_input.py`: `test_tablespace_may_be_created_during_a_source_import`.

## Cost

None.
