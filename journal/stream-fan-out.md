# Only a channel with waiting reads gets each frame at once

[one-stream-per-server.md](one-stream-per-server.md) has since changed the delays, and built the second option.

## Problem

Partitions raised the default of a local cluster from 2 to 8 workers for each shard server. The main job then became four times slower at the median: reads 1.0 ms and commits 5.4 ms, against 0.19 and 1.4.
The trace showed a quorum stage of 3.7 ms beside a median write of 0.6 ms. Each append sent a frame to about 28 workers, at about 25 us each: 700 us of the 750 us between appends.
In `whole_log.toml` only 8 of those workers answer reads. The others have warm replicas, or shards without pieces.

## Options

| Option | Result |
|---|---|
| Delay by role: warm replicas and empty frames | Not built. A secondary answers reads when its primary is hot or paused, and a shard without pieces needs the position for a read at the acknowledged LSN |
| One subscription for each server, forwarded to its workers | Not built. It saves the most sends, but adds a thread hop to every read's wait, and workers would share state |
| Delay in the socket | See below. It cannot merge empty frames |
| **Delay unless a read has waited** | Chosen |

A replica at which a read waits sends `StreamDemand`, at most every 100 ms. Its channel then gets that database's frames at once for 5 s. Other channels get them every 8 to 12 ms, with consecutive empty frames merged.
The intervals differ, because 20 simultaneous sends would delay one commit in ten. The first frame after a pause, a frame above 64 KiB, a map and a finding are never delayed.

The price is one round trip for the first waiting read in every 5 s, and a warm replica that is up to 12 ms further behind at a failover.

This change was not timed alone. A delay in the socket, built at the same time, cut the median read from 0.73 to 0.43 ms, and gained nothing further once the leader sent on several threads ([fan-out.md](fan-out.md)).
A reader found that one hedged read at a warm replica ends that channel's batching for 5 s, so the fan-out can return under load. [early-frames.md](early-frames.md) changes that.

The shifted timing made `MigratedShardFetchesItsBlocksFromPeer` fail. I first blamed the test, whose counter covers all nodes. But it had found a defect: a merge replaced a layer whose publication was in progress,
and the primary deleted its copy as soon as that publication ended, which is when peers ask for it. The 500 ms for peers now start at the end of its upload.
