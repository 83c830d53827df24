# `wal append` reported corruption for a standby's healthy `pg_wal`

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

Every run appended all records, and exited 1 with `invalid record_size` or `gap or diverged history`.

## Cause

A WAL receiver does not zero the rest of its last page. Only zeros counted as the end within a page.

## Fix

Invalid bytes after a verified record are the end of the WAL if no written page follows and the rest of the page has no link
to that record or a later one. Without the last condition, a wrong CRC in the last page would be taken for the end, as in
stock recovery.

## Tests

`tests/oracle/test_standby_sources.py`: `test_append_ignores_recycled_bytes_after_the_last_record_of_a_standby`.

## Cost

Damage that destroys the link of the very last record looks like the end of the WAL until more follows.
