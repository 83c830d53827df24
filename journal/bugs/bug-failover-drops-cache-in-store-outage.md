# A failover during an outage of the object store ended cached reads

Found by an independent test of the fixes for dependency outages, by a model. Fixed.

## How it showed

The object store is down. A primary is killed, and returns with its disk intact just after the failover, which takes about 2 s.
Reads then failed for the client's whole 20 s, although that server had the layers. A return before the failover worked; in 0.2.0
it failed too.

## Cause

The failover removes the replica that has the cache, the new primary cannot fetch the layers, and
`drain_degraded_servers` in `src/controller/shard_migrator.cc` moves nothing while the controller lacks the store.

## Fix

If a degraded primary has reads but no manifest, the controller asks all shard workers for a local copy of that manifest, and makes
one that has it the primary (`shard_failback.cc`).

| Rejected option | Why |
|---|---|
| Postpone the failover | It would also stop a warm replica from taking over, unless it applied only to shards without one. The controller may not know of the outage after 2 s |
| Remember the former server | In memory, a new controller forgets it; in etcd, it changes a format. Neither shows that the disk is intact |

The first version still failed the test. One read can wait for the manifest until its deadline, so the shard counted as idle, and a request
that hangs was no failure. A manifest that takes over 1 s and has no copy now starts the dependency probe, and a degraded worker lists such shards as active.
The second version moved the shard after 4 s, but the read went on waiting at the former primary. It now ends when its replica leaves.

The third version left the shard with a new primary that had loaded the manifest just before the outage, but no block. A degraded worker now reports such a shard like one without a
manifest, once its first fetch is a second old. It also denies its own copy until it has recovered, so a shard does not alternate between two such workers.
A report of each worker's cached bytes would choose better, but needs a new protocol version.

## Cost

Two requests a second to each shard worker while such a shard exists. A new primary that has fetched any block before the outage keeps the
shard, and serves only what it has fetched: neither server is then known to be better. A failback replays the shard's unflushed log again.

## Tests

`test_server_that_returns_after_failover_serves_cached_layers` in `tests/faults/test_restart_in_outage.py`, with a killed and a paused store.
`test_shard_fails_back_from_a_primary_with_only_its_manifest` in `tests/faults/test_outage_after_server_change.py`.

## Second fix

A new primary that had fetched one block before the outage kept the shard, and failed all other reads, although the former server had returned with every layer.
From version 8 on, the controller asks degraded workers for the primaries with a read that cannot fetch a block, and all workers for their cached bytes of those manifests. It moves a shard to a worker with 5% more.
Each move increases those bytes, so no shard alternates. The test is `test_shard_fails_back_from_a_primary_with_a_part_of_its_layers`.

It costs two more requests a second to each degraded worker.
The test takes 30 s, so reads can wait long before the move. A worker without the present manifest counts as empty.

## Third fix

An independent test of the second fix, by a model, found a regression: one read of an uncached page ended the reads of cached ones for the rest of the outage.
The shard left a primary with 6.1 of 8.1 MiB for a restarted server with 0.3 MiB, whose sparse file counted with its length. A server with more bytes, but other blocks, had the same effect.

Workers now report each file of the manifest as absent, partial or complete. A file of an earlier process is complete if `SEEK_HOLE` finds no hole in it.
The target must have a complete copy of every file of which the primary has a block, and more than the primary. So no move loses a cached block, and none is reversed.

A shard now stays if both servers have a part of one file, even if the other's is larger. On a file system that reports no holes, a sparse file of full length still counts as complete.
The test is `test_shard_stays_with_a_primary_whose_cached_blocks_another_server_lacks`.
