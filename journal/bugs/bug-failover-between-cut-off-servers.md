# A fault of all shard servers removed the only replica that could serve

Found by an independent test of these fixes, by a model.

## How it showed

All shard servers lose the packets of the log servers, or only the large ones, while the controller reaches both. A shard fails over to an idle server, which cannot replay
the log. Reads of replayed LSNs beyond its last manifest then fail while the fault lasts. With one shard server they continue. Before
[the probes with large packets](bug-probes-miss-large-packet-loss.md), the loss of only those rarely had this effect.

## Cause

`get_replica_health` treats a cut-off replica as failed, so `fail_over_shard` removes it at once. A server without streams reports no unreachable log server.

## Fix

A replica that is only cut off from the log is replaced by a migration, so it stays the primary until a successor has caught up. A successor that is cut off too
is exchanged. My first version made the successor the primary at once and kept the other as a secondary, but clients wait at the primary, so the reads still failed.

## Test

`tests/faults/test_all_shard_servers_cut_off.py`.

## Cost

Such a failover also waits for the successor's warm-up. The migration starts again after its timeout.
