# A tar import stored the main fork of an unlogged table

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

`page size` reported 23 blocks for an unlogged table of a low-level backup in `base.tar`. A restore was still right.

## Cause

The reader skipped such forks only for a directory.

## Fix

It skips them for archives too. A stream from a server keeps them, because the init fork can arrive later; the server sends
them only for a table that is created during the backup.

## Tests

`tests/oracle/test_import_input.py`: `test_tar_import_takes_only_the_init_fork_of_an_unlogged_table`.

## Cost

None.
