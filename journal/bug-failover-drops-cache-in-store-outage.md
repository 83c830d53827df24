# A failover during an outage of the object store ends cached reads

Found by an independent test of the fixes for dependency outages, by a model. Open; no fix was attempted.

## How it shows

The object store is down. A primary is killed, and returns with its disk intact just after the failover, which takes about 2 s.
Reads then fail for the client's whole 20 s, although that server has the layers. A return before the failover works; in 0.2.0
it fails too.

## Cause

From the code: the failover removes the replica that has the cache, the new primary cannot fetch the layers, and
`drain_degraded_servers` in `src/controller/shard_migrator.cc` moves nothing while the controller lacks the store.

## Options

The controller could move such a shard back to its former server when that returns. Postponing the failover would also stop a warm
replica from taking over, unless it applied only to shards without one.

## Tests

`test_server_that_returns_after_failover_serves_cached_layers` in `tests/faults/test_restart_in_outage.py` is expected to fail.
