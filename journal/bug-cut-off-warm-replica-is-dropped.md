# A shard with a warm replica lost both when all servers were cut off

Found by an independent test of these fixes, by a model.

## How it showed

Three shard servers lose the packets of the log servers. Within 3 s, a shard with a warm replica is only on the idle third server, which cannot replay the log.
Reads of replayed LSNs then fail. [With one replica](bug-failover-between-cut-off-servers.md) they continue.

## Cause

The replica that reports the fault first is replaced by one on the idle server. When the other reports it, `fail_over_shard` counts the new replica as a survivor,
and so starts no migration.

## Fix

A cut-off primary also stays, as the source of a migration, if its successor is still starting.

## Test

`tests/faults/test_all_cut_off_with_warm_replica.py`.

## Cost

None.
