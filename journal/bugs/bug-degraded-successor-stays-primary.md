# A brief pause under a busy log leaves a shard on a server that cannot serve it

Found by an independent test of the core, by a model.

## How it shows

A log has 4 MB/s or more, and the object store is down. Its shard's server pauses for under 2 s. Afterwards, reads of cached pages at new LSNs time out, although that server is
up again and has the layers. The same happens with a working store if the chosen successor cannot reach etcd. Without the pause, both cases serve every read.

## Cause

`fail_over_shard` makes the successor the primary at once, as a migration from the suspected server. That server is now a secondary, which cannot flush, and stops ingesting when
its write buffer is full. The successor cannot load its manifest or its pointer, and reports that it is degraded. But `list_degraded_primaries` and the failback both skip a shard that
has a `leaving_node_name`, and `wait_for_successors` gives up early only if the source is degraded too. By reading, `abandon_migration` restores the source after
`--catch-up-timeout`, which is 10 minutes.

## Fix

`watch_promoted_successor` abandons the migration, which restores the source, once the source is up while the new primary is degraded and cannot attach the shard or load its
manifest. Being degraded is not enough: in a common outage that would return shards to a source whose disk fails. A successor that cannot fetch its first block
[counts as one without a manifest](bug-failover-drops-cache-in-store-outage.md). One that has some of its layers when the outage begins still keeps the shard until the catch-up timeout. Reads can wait for the 3 to 5 s until the successor reports that it is degraded.

## Test

`tests/faults/test_suspicion_with_degraded_successor.py`.

## Later

The watch now also asks whether the degraded successor is warm, and restores the source if it is not. It omits that if the source was degraded when the migration began, which covers the source whose disk fails.
`ReplicaChangeTest.MigrationOnSuspicionRestoresItsSourceIfTheSuccessorHasSomeLayers` fails without this addition. Its first versions did not reach it, because the successor was warm before the outage, or a full link caused another failover.

After a failover, [the failback](bug-failover-drops-cache-in-store-outage.md#second-fix) handles such a primary from version 8 on. `ShardFailsBackFromAPrimaryWithSomeLayersBeforeTheActivation` is expected to fail.
