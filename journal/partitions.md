# One shard on several workers

## Problem

In `whole_log.toml` one shard receives 120 MB/s of log and 20,000 reads/s. That needs 1.04 event loops: 0.30 for ingest and
0.74 for reads. Its worker was saturated, so the writer was slowed to about 90 MB/s, commits waited 5 to 7 s behind the
generator's schedule, and the split read p99 was 42 to 201 ms. One store's flush also ends at about 225 MB/s.

## Options

A queueing model with real frames, redo and checked reads gave these figures at 20,000 reads/s. Only partitions were built
into the product, so the other rows are not measurements of a cluster.

| Design | Busiest loop at 120; 360 MB/s | Read p99 at 360 MB/s, ms |
|---|---|---|
| One worker | 0.88; 1.44 | Overloaded |
| Zero-copy pieces | 0.81; 1.24 | Overloaded |
| An ingest thread beside one reading loop | 0.65; 0.76 | 0.7, and overloaded on a host 1.5 times slower |
| 2 partitions | 0.51; 0.83 | 0.52 |
| 4 partitions | 0.28; 0.45 | 0.22 |
| 8 partitions | 0.16; 0.24 | 0.13 |

An ingest thread leaves the reads, the flush and the merges serial, and needs a memory layer with concurrent readers.

There were two ways to build partitions.

1. **Inside the server**, with one etcd transaction that publishes all ranges. The map and the controller would not change.
   But each worker has its own port and stream, so clients and the router need the ranges anyway, or each read and frame crosses
   threads. The handover of a range, its fencing, its backup and its recovery would be new protocols, and the slowest flush would delay all.
2. **As elements of the log-decided map** (chosen). A division is the existing split in place, a rejoin the existing merge, and each partition has its
   own fenced pointer. Release and retention already use the minimum of all pointers, and barriers already reach every element. The store, the
   router and the read path did not change. The price: a division needs the controller and etcd, and sealed partitions stay in the map for the retention window.

## Decisions within option 2

- **Two sequences of IDs.** With one, the children of shard 1 would be 9 and 10 or 15 and 16 depending on the load, which breaks scripts.
  A separate high range for partitions would be unambiguous in logs, but recovery and retirement rely on IDs in order of time.
  So the map has a second list, the logical shards, to which the same split and merge functions apply. It is empty until the first division.
- **Labels, not geometry.** A partition's shard seemed to follow from its range and LSNs. In an idle database several changes have the same
  LSN, so each partition stores its shard's ID.
- **A split between two partitions is one log entry.** No reader is refused, and no layer is frozen. A partition then answers on both sides of the
  cutover, so `page get --shard` asks the log for the map after the read; `spec/partitions.pml` has the counterexample without that.
- **A move within a server** could not be a migration, whose record and failover rules assume one replica for each server. The joining and leaving workers
  are separate lists that only routes see, so no failover rule changed.
- **One server for each shard** is kept by convergence, not by a joint transaction: every choice prefers the siblings' servers, and the reconciler migrates a partition that
  differs from the first. A joint failover would make ready partitions wait for the slowest.
- **A load of 0.2** divides, because the model's p99 doubles between 0.45 and 0.83 of a loop, and the controller's loads are about a fifth below the profile's. It also has the main job's hot shard (0.25 to 0.3) clearly on one side.
- **A division goes on until 0.125.** A saturated worker reports only what it achieves. With one limit for both, `whole_log.toml` (0.83, or 0.21 for each of four) was at that limit.
- **The rejoin delay doubles** with every second change of a range. With a constant 10 s, a burst every 30 s would add 26,000 sealed partitions a day.

## Measurements

`whole_log.toml` for 10 s at d4706654, in single runs on a 32-core VM with a slow disk and up to 1.7 cores of steal time. They precede the lower limit for
the end of a division, and its shorter delay. Times are in ms.

| Workers of a server | Partitions at the split | MB/s | Split read p99; maximum | Split | Commit p99 | Busiest loop |
|---|---|---|---|---|---|---|
| 2, before partitions (268b1873, another VM) | 1 | 88 | 71; 97 | 481 | 4,967 | 90% |
| 2 | 2 | 90 | 43; 55 | 551 | 3,464 | 90% |
| 4 | 4 | 127, catching up | 22; 57 | 37 | 223 | 69% |
| 8, with disk writes of 6.8 ms | 7 | 142, catching up | 12; 23 | 308 | 1,098 | 48% |

So a local cluster now has up to 8 workers for each server instead of 2. The model was too optimistic for this CPU: it gave 0.51 of a loop for two partitions.

## What failed

- The first version kept the partitions' timers for a hot shard across a split between them. Each child was therefore hot at once, and split again before
  it could divide: a load of 2.6 on servers of 4 workers ended with four shards instead of two. A split for load now waits until no division is possible.
  The shorter division delay brought that back: the left child found its sibling's former workers busy, by outdated reports. Children now wait 3 s.
- A load without reads first divided at 0.2 too, after 6 s. The preload of `main.toml` then divided all eight shards: 26 loops used 4.7 cores instead of 2.9,
  and the write amplification rose from 0.9 to 1.9. Such a load now needs 0.5.
- I expected to need a notice for clients, so that they leave a demoted worker before it is removed. They already poll the route after each change of the map.

## Independent test

A model that had not written the code ran real processes with 8 workers for each shard server, on 4 cores of a loaded machine.
A low `--worker-reads` made light loads divide.

| Test | Result |
|---|---|
| Random splits, merges, migrations and drains under 78,000 checked reads, then `verify`, `scrub` and `audit` | No wrong or failed read. Two migrations were refused |
| The same load with kills of controllers and log servers; then `metadata recover`, and a restart with empty disks and 2 workers | No wrong or failed read; `verify` passes |
| pgbench followed through 15 divisions and a split | `verify` passes, and the rows of `restore` equal stock recovery. For 32 pairs of key and LSN exactly one shard answered `page get --shard`, and `page explain` named it |
| `whole_log_killed.toml` at a scale of 0.05, with 8 partitions | No wrong or failed read; reads stalled for 0.5 s after the kill |
| The [promise check](promise-check.md) with 4 workers: 19 overlapping faults, 22 divisions, 19 splits, 17 merges, no rejoin | No violation in 253,287 answers |

These defects were fixed. The first three have a test in `partition_test.cc` that failed before.

- `shard migrate` names the shard's first partition. If that had divided since the client fetched its route, only the sealed partition moved, and the command reported success.
  The controller now resolves it to the shard's current partitions.
- A rejoin chose its worker before it rewrote the layers. If a migration started meanwhile, the new partition stayed on the source, and undid the migration.
  The worker is now chosen in the transaction that places the partition.
- After a merge, `shard migrate` was refused while the right shard's partitions were arriving. It now waits for them.
- The errors of `shard migrate` and `page get --shard` named a partition, such as `shard_id=24` for `--shard 3`.

Unchanged: a migration of a split's right child to a third server is refused while the child's own move runs, as without partitions.
Not tried: a map near its limit of partitions, and the full rate of `whole_log.toml`.

## Workers of a local cluster

On 32 cores the default went from 2 to 8 and then to 4. Two cannot hold `whole_log.toml`. In seven runs of that and `main.toml` on a slow disk, the four with 8 workers had a write amplification of 1.6 to 1.9 and mean
device writes of 2.3 to 2.9 ms; the three with 4 had 0.8 to 1.1 and 1.0 to 1.5 ms. Apart from two runs with over 6 cores of steal, the split read p99 was 6 to 45 ms with 8, and 4.9 ms twice with 4.
The likely cause, which is not shown: each of 8 workers has half the memory, so its flushes are smaller and are merged more often.
