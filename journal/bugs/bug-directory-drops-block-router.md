# One append blocked two log workers for minutes

Found by an independent test of the log, by a model. Fixed.

## How it showed

A chunk of 12 MB created 200,000 relations and dropped a database in 500,000 tablespaces. The leader stopped answering, then its
successor, and the appends of other databases failed.

## Cause

The router scanned its whole cache of extents for each dropped or copied directory, and the event loop waits for the router.

## Fix

The cache is a table of directories, each with a table of relations, so a drop visits only what it removes. The search for the owners of a
dropped or truncated fork, of up to 16,384 hashes, now ends when it has found every shard. A limit on tablespaces was rejected: many small
records have the same effect, and PostgreSQL can write those.

## Tests

`test_drop_in_many_tablespaces_blocks_no_log_worker` in `tests/faults/test_log_limits.py`.

## Cost

One more lookup in a small table for each routed block; not measured.
