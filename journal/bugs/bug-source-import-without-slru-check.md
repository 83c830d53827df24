# `--source` omitted the check of the current SLRU pages

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

A server without `pg_multixact/members/0000` was imported, and only `restore` failed.

## Cause

Only the path for a directory called the check.

## Fix

The streamed import calls it after its last file. The check needs the backup's first checkpoint, because the files can
predate a later one in `pg_control`. A long backup usually has a later one, so the import then reads the record from the
server.

A directory without WAL, during which a checkpoint ran, has no copy of that record, so
[each restore checks it](bug-slru-check-without-start-checkpoint.md).

## Tests

`tests/oracle/test_import_input.py`: `test_source_without_a_current_multixact_segment_is_refused`.

## Cost

One more connection at the end of such an import.
