# In a store outage, the shard of an imported database never fails back

Found by an independent test of the core, by a model.

## How it shows

The object store is down. A shard server is down for longer than the failover delay, and returns with its cached layers. If the database has a base backup, its shard stays on
the new server, which has no manifest, and every read fails for the rest of the outage. A database without a base backup, as in the tests of the failback, is readable again after
about 7 s.

## Cause

`find_primaries_without_manifest` selects only shards with `read_count > 0`. `ReadService::read_keys` counts a read only after `admit`, which waits for the lookup of the
readable range. With a base backup, that lookup reads the control page, which needs the missing manifest. The nested read has `skips_range_check`, and is not counted either. By
reading, a shard that only FSM reads need has the same problem.

## Fix

The first request of any kind that finds a replica without its manifest counts as one read, before it waits. A separate flag would have needed a field in two messages, and
dropping the condition would let thousands of unread shards crowd the controller's sample. The cost is one read too many in a replica's count.

## Test

`tests/faults/test_failback_of_imported_database.py`.
