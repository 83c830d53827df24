# A replaced primary of a retired shard answered with `corruption`

Found by `test_zombie_shard_server_neither_publishes_nor_serves_stale_pages[True]` of `tests/faults/test_known_bugs.py`, in a
full test run under load.

## How it showed

A primary was paused while its shard moved, was split and expired. It resumed without a controller, read a layer that the
collector had rightly deleted, and answered `corruption: layer object is missing`. That error is final, so the client did not
retry. No data was lost.

## Cause

Since [bug-repair-loses-fsm-images.md](bug-repair-loses-fsm-images.md), a writer reports a missing object that it cannot repair
as `corruption`. The first guess was that it did so without loading the pointer. It did load it, but the retirement had deleted
the pointer. For a shard without a parent, the host then returns an empty pointer of revision 0, as for a new database. The store
took "no newer revision" for "my pointer is current", and kept its writer term. A child shard already got `unavailable`.

Three other paths made the same mistake:

- The scrub of such a shard reported the collected objects as damaged.
- After `repair_timeout`, a replaced primary without access to etcd quarantined the keys of a collected layer in its memory.
- The last attempt of a read, or of a manifest load, could report damage without having loaded the pointer after its own miss.

## Fix

`refresh_pointer` fails with `unavailable` if the store had a pointer and etcd has none. A repair loads the pointer before it
accepts a loss. An attempt that has not confirmed the pointer fails with `unavailable`.

Returning `unavailable` for every missing object is simpler, but turns a real loss into a timeout without a cause.

## Tests

In `src/storage/stale_state_test.cc`, `ReadOfRetiredShardFailsWithTransientError`, `ScrubOfRetiredShardReportsNoCollectedObject`
and `RetiredShardWithoutEtcdQuarantinesNoCollectedLayer` fail without the fix. `MissingLayerOfCurrentPointerFailsWithCorruption`
checks that a real loss is still reported. The last attempts have no test of their own.

## Cost

One read of etcd for a repair that may accept a loss. During an outage of etcd, such a repair waits.
