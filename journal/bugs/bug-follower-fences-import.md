# The `follower` service fenced the import of a database that it lists

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

An import of more than 2 s failed with `fenced`, and deleted its database.

## Cause

The follower took an unfinished import for an empty log, and opened a writer.

## Fix

A follower waits while the import is unfinished, which it is [from the creation](bug-import-killed-before-first-chunk.md),
and `wal append` refuses. Both decide before they connect or open a writer.

By reading, `wal append` could also fence a follower that had appended the same records since its first look at the log. It
now looks again before it opens the writer. That race has no test.

## Tests

`tests/oracle/test_follower_faults.py`: `test_service_waits_for_the_import_of_its_database`.

## Cost

None.
