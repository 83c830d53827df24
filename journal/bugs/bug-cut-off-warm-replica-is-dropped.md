# A shard with a warm replica lost both when all servers were cut off

Found by an independent test of these fixes, by a model.

## How it showed

Three shard servers lose the packets of the log servers. Within 3 s, a shard with a warm replica is only on the idle third server, which cannot replay the log.
Reads of replayed LSNs then fail. [With one replica](bug-failover-between-cut-off-servers.md) they continue.

## Cause

The replica that reports the fault first is replaced by one on the idle server. When the other reports it, `fail_over_shard` counts the new replica as a survivor,
and so starts no migration.

## Fix

A cut-off primary also stays, as the source of a migration, unless its successor reports that it ingests.

| Earlier version | Outcome |
|---|---|
| It stays only while the successor is starting | A replica that has just been added has not reported that yet |
| It always stays | With one server cut off under 25 MiB/s, new LSNs were unreadable for 4 to 6 s instead of 0.15 |

## Test

`tests/faults/test_all_cut_off_with_warm_replica.py`.

## Cost

The warm replica of an idle log replaces a cut-off primary only after the controller has polled it.
