# A shard with a warm replica lost both when all servers were cut off

Found by an independent test of these fixes, by a model.

## How it showed

Three shard servers lose the packets of the log servers. Within 3 s, a shard with a warm replica is only on the idle third server, which cannot replay the log.
Reads of replayed LSNs then fail. [With one replica](bug-failover-between-cut-off-servers.md) they continue.

## Cause

The replica that reports the fault first is replaced by one on the idle server. When the other reports it, `fail_over_shard` counts the new replica as a survivor,
and so starts no migration.

## Fix

A cut-off primary with a successor also stays, as the source of a migration. My first version did so only while the successor was starting, which a replica
that has just been added has not reported yet.

## Test

`tests/faults/test_all_cut_off_with_warm_replica.py`.

## Cost

A warm replica replaces a cut-off primary only after the controller has polled it.
