# Ingest between polls, and less work at warm replicas

## Problem

In `main.toml` each worker has primaries and warm replicas. A warm replica received 12 ms of frames at once, and ingested them in one step of the loop.
Ingest was the largest part of the shard loops' steps above 0.2 ms: 3.4 of 9.7 s, against 1.9 s for reads.

## Options

| Option | Verdict |
|---|---|
| An ingest thread | Not built. The in-memory layer would need concurrent readers ([partitions.md](partitions.md)) |
| Yield within a batch | Not built. A store would have a position inside an entry. One frame of the main job takes an estimated 50 us |
| **Queue whole frames** | Chosen. [Early frames](early-frames.md) need the queue anyway |

Queued frames are ingested in slices of 20 us between two polls. A read ingests those that it needs at once, and no more. Beyond 48 frames, and for a batch above 128 KiB,
a map or a finding, ingest is immediate, so the socket's flow control still applies. The log server also ends a batch at 64 KiB, because the receiver decrypts it in one step.

The first version drained the whole queue when it overflowed, which brought the long step back after each preemption.

A warm replica also replayed every page that its primary had read twice, in each round of 50 ms. In `whole_log.toml` that cost three quarters as much as the primary's page reconstruction (265 samples of reads outside the read scheduler, against 356).
It now replays a page at most once a second. In `main.toml` the ratio is then 0.57 (210 against 370); the workloads differ, so this change's own gain is not shown. I had expected a quarter,
but each piece of a hot page is still replayed once.

## Result

`whole_log.toml --scale 0.3` on an overloaded machine, 7 s with the split, one sample for each 0.4 ms of CPU time of the four shard loops. This precedes the fix of the overflow and the limit of 64 KiB, neither of which was measured.

- 17 steps had 4 or more samples, and the longest 7. Nearly all were bursts of reads and of the ingest that those needed.
- Sliced ingest had 26 of the about 1,240 samples in steps with 2 or more.
- The loops were preempted within a step 2,564 times, for 1.4 s in all and up to 16 ms at once. They blocked 8 times.

So the steps of 30 to 50 ms in [fan-out.md](fan-out.md) were not reproduced as work. Preemption and steal remain the likely cause; that is not shown for those runs.

## What limits the rest

Shard servers in `main.toml` at 54e35782, on 32 vCPUs. The loops use 6.8 cores, of which 4.0 are not polling, and the background threads 2.8.

| Loops | Cores | Background | Cores |
|---|---|---|---|
| Ingest, on both replicas | 0.8 | Redo on outlines, for images and for verification | At least 1.0 |
| Socket calls | 0.5 | LZ4 | 0.3 |
| TLS | 0.4 | | |
| Replay of heap pages without an outline, for the FSM | 0.3 | | |
| Allocator | 0.2 | | |

The rest is flat. **The targets of 8 cores and of 20 us for a read are missed, and neither change addresses them.** Ingest costs about 350 ns a piece, against 95 ns in the single-threaded
model of [read-cost.md](read-cost.md). The likely cause is that a loop handles about a hundred pieces at a time between other work, with cold caches; the VMs have no counters to show it.

| Not built | Why |
|---|---|
| No FSM resolution at warm replicas, which would save an estimated 0.5 cores | The split promotes a warm replica, which would then replay its changed pages during the measured seconds |
| FSM leaf images on another thread | They are not among the long steps. Their lookups now prefetch the outcomes, which was not measured |
| Flush work off the loops | Encoding, compression and checksums already are. No flush function is among the 45 largest of the long steps |
