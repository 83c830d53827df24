# New replicas and the failover of streams

## Problem

In release 0.1.0:

- A shard server that was cut off from the log's leader failed reads until the cut ended.
- Each lagging shard had its own cursor at the leader. After one server's loss at 12 MB/s, eight cursors routed
  5,353 MB to deliver 148 MB. The journal held 256 MiB, and a manifest can be 1 GiB old.
- A warm replica followed the log, but had no cached page and no layer.
- A new replica read every block from the object store.

## Figures

All figures are single runs on a **busy** 32-core machine (load average 35 to 100), with the cluster on tmpfs and
2 GiB of data before scaling. They show causes, and are no results. That machine could not sustain the full
`whole_log.toml` even without a fault: its read p50 was 4 to 900 ms before the event, and reads failed after it.

At a third of the load (40 MB/s and 6,600 reads/s), no read failed:

| `whole_log_*.toml` | Longest read, ms | Read p99 over 5 s, ms | Longest commit, ms | Passes |
|---|---|---|---|---|
| `killed` (at 54 MB/s) | 12 | 3.1 | 12 | 1.5 |
| `killed_at_cutover` | 14 | 4.2 | 14 | 1.6 |
| `killed_after_cutover` | 18 | 5.3 | 18 | 1.3 |
| `paused` | 25 | 14 | 30 | 1.7 |
| `without_replica` | 1,946 | 1,507 | 55 | 1.02 |
| `cut_from_leader` | 414 | 385 | 147 | 1.11 |
| `cut_from_log` | 4,200 | 3,506 | 1,012 | 1.05 |

In the first four rows the p99 was as high before the fault. Their passes belong to replacements of warm replicas,
which start at different times, on 120 to 320 MB.

## Choice of the log replica

A follower could always serve a stream. What was missing was a reason to leave one: an idle log, a stalled follower and a
cut link all look the same. A subscriber now asks every replica for its commit index. One that lacks what another had at
the previous check is stalled. A live stream at the leader checks only after a read has waited in vain, so thousands of
idle streams cost nothing.

"Another replica is ahead of my position" was rejected as the test. A leader that routes a record of 200 MB would be left
again and again. For the same reason the silence timeout doubles with each move without progress.

A shard server reports the log workers that it cannot reach, not its own health. The controller counts only those that
answer its pings, so a pause of all log servers moves no shard, and it decides for each database.

## One pass

A cursor waits for one behind it unless that has six times its lag. Those that do not wait add at most
1/6 + 1/36 + ... = 0.2 passes. Without a split's further replica, the measured passes were 1.00 to 1.03.

The price is that a hot shard waits for a cold sibling, whose manifest is older. One thread routed 350 to 400 MB/s. With
four parts of each step on separate threads it was 740 MB/s. A router cannot skip entries, so each further part starts cold.

A primary also used to wait for secondaries. In simulator seed 895 at 7fbc5ff7, six primaries that were catching up stood still for 2,079 ms, until the cursor of a migration's target had reached them, and reads timed out.
Each further migration could repeat that. A subscription now says whether it is a secondary's, and a progress report, which only a primary sends, ends that state. The price is at most one further pass for the secondaries.
The gain on real processes was not measured alone.

The delay of 2 s before a failover only adds to the log that has to be replayed. The shards of a log with 4 MB/s or more
therefore move at the suspicion. They move as a migration, so a false suspicion does not remove the only replica that works.

## Not built: a separate live tail

The design had a new replica join the live stream at once, and buffer it while it fills in the gap. That helps if routing
limits the catch-up. It does not: the shard's loop inserted 250 to 300 MB/s of pieces, and must insert the tail too.
A primary that is too slow converges through backpressure instead, which gives the writer 3/4 of its rate.

The first version kept the grace period of 5 s before that. A primary at 40% of the log's rate then delayed reads by 7 s
in the simulator. With a grace period of 0.5 s while reads wait, they stay below 3 s. A secondary never slows the writer.

## Not built: copies of frozen layers, pages and outlines

A living primary flushes for a new replica, which fetches the new layer from that primary's disk. The outlines are in the
layers. Hot pages are replayed from the same blocks: a copied page would carry a wrong replay to the second replica.

A peer's chunk is stored whole, and only the blocks that are read are verified. A seed of the corruption test reported new
damage after a repair, probably by that path. The peer now checks a CRC of each chunk before it sends it.

## Warm replicas

A secondary asks for its primary's last reads every 50 ms, and replays the keys that recur. Loading all of them would double
the device reads of a shard that exceeds the memory. It also builds images as often as the primary. It had built 16 times
fewer, and the reads that have waited for a failover are below the cached version, so they start from an image.
The gains of these two changes were not measured separately.

## What still limits a failover without a warm replica

At 72 MB/s the new primary caught up within 2 s, but then answered 5,000 to 8,000 of 12,000 reads/s for many seconds. Each
read replayed 60 to 300 pieces instead of 30. The first guess was a lack of images, because a layer is frozen before the
image builder has finished. With those images the backlog drained no faster. A trace showed the cold page cache: 1,500 to
2,700 misses a second, each of 140 to 420 pieces and 4 to 7 blocks. The former primary had had 550 misses of 50 pieces.

| Tried | Result |
|---|---|
| Keeping the image requests of a key whose job is in progress | Kept. The longest read fell from 9.1 to 8.0 s, which is within the noise |
| A pause of half the ingest time after each frame (commit "Leave a third of the event loop to other work during a catch-up") | No gain, and a lower log rate at which a replica converges. Removed |
| Moving the split's right child although a failover's migration is running | Kept. Both children had stayed on one worker |
| Images for frozen layers (commit "Build images for frozen in-memory layers") | No gain, and longer commits: see below. Removed |
| Replaying chains of 64 pieces on the thread pool while the loop is saturated; sending queued reads before new ones | Inconclusive at a load average of 95, and not kept. Redo is roughly a quarter of the saturated loop |

The slow drain appeared only where the worker had no spare capacity. These runs have the full load for 18 s, with the fault after
8 or 9 s, 2 GiB on tmpfs and a load average of 5 to 10. No read failed.

| `whole_log_*.toml` | Longest read, ms | With images for frozen layers | Longest commit, ms | With those images |
|---|---|---|---|---|
| `without_replica`, two runs | 535, 567 | 478, 564 | 103, 93 | 116, 171 |
| `killed_at_cutover` | 11 | 11 | 1.7 | 2.6 |
| `killed` | 9 | | 54 | |
| `paused` | 10 | | 5 | |
| `cut_from_log` | 1,270 | | 70 | |

## Pacing the copies of layers

The prefetch is hardly paced: the read of an index leaf fetches the blocks after it, and only reads of data blocks pause. Commit 72afefd pauses for three
times the duration of each fetch. On separate machines with 1 GiB shard servers, one round then failed no read of the benchmark, against 82,482 and 106,915
without it. A first version that paused only after data blocks failed 20,144.

It is reverted for now. With it, seed 12 of `CorruptionTest.TenThousandFaultsGiveNoWrongPageAndAreAllRepaired` fails: the second scrub reports a corrupt local copy of
a barrier file as new or unrepaired. No page was wrong. I suspect an existing gap of the scrub that the new timing exposes, but have not found it.
