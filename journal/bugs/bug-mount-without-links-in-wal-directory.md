# PostgreSQL 15.10 panicked at its first new WAL segment on a mount

Found by an independent test of the connectors, by a model. Fixed.

## How it showed

`PANIC: could not open file "pg_wal/..."` after 16 MB of WAL, without the bind mount of `pg_wal` that only root gets. 15.18 was not affected.

## Cause

That version renames a new segment with `link` and `unlink`, and the mount had no `link`.

## Fix

Links within `pg_wal` work. Others stay refused: libfuse gives each name its own cache, and a bitmap belongs to one path.

## Tests

`tests/mount/test_wal_links.py` makes the same calls. The fix has not run with 15.10 itself.

## Cost

None.
