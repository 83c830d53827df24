# An import that was killed before its first chunk served zeros

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

`database create --source` was killed while the source ran the backup's checkpoint. `wal follow` then started a log without a
base backup, and `page get` of a full page returned zeros.

## Cause

The database was created as an ordinary empty one, and only the first chunk marked it.

## Fix

`CreateDatabaseForImportRequest` sets `starts_with_import` in the transaction that creates the database. The leader reads
that record during its election anyway, and starts the log with an unfinished import. Every later check is the existing one.

Creating the database after the checkpoint, or appending a marker at once, only shortens the window. A field of the route
would change a message of released clients.

## Tests

`tests/oracle/test_source_history.py`: `test_import_that_is_killed_before_its_first_chunk_is_unfinished`, with a restart of
all nodes.

## Cost

One field in version 3 of the database record. An import by the command of an older release still has the window.
