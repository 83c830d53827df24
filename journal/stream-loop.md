# A second event loop for routing and streams

**Built, and its thread is off by default** (`--stream-threads`). The thread more than halves the commit latency of the main job, but on one machine it raises the splitting shard's read p99 from under 2 ms to 4 to 8,
and that is the figure that matters most. Without it the stream loop's callbacks run on the commit loop's thread, and routing and large writes on the thread pool, as before.
The variants of the first two series are in the history, in the commits up to e03707b9.

## Problem

At 120 MB/s the leader's event loop was 86 to 90% busy, and a commit queued there five times, so it took about 3 ms with or without a disk. The cost was in messages and wake-ups: 12.5 sends of stream frames
for each append, at 18 us each. At 340 MB/s that loop was blocked for 17% of the time, probably on the thread that routed an entry.

## Options

The figures of the first three are from prototypes, on an idle machine with 32 vCPUs.

| Option | Result |
|---|---|
| One thread only writes the frames, which the commit loop still cuts and queues | The commit p50 fell from 3.5 to 1.4 ms, together with two other changes, but the read p99 rose from 1.4 to 6.1 ms. Each frame still passed through the commit loop. Rejected |
| The commit loop also validates and replicates, to save wake-ups | 2.5 times slower |
| Followers send all streams | Commit p50 2.21 against 2.85 ms, and read p99 1.7 against 1.0 |
| A stream loop with a port of its own | Not built. Operators would have to open more ports, and shards of version 8 would need the whole former mechanism beside it |
| **A stream loop to which a connection moves** | Built. The protocol is unchanged |

## Design

A connection moves with its first subscription: descriptor, TLS session, and unread and unsent frames. The commit loop keeps its `RpcChannel`, and still handles every incoming frame, which the stream loop forwards.
That costs the rare requests of a shard two more hops. In return the stream loop sees subscriptions, appends and commits in one order, and all races between them are those that one loop already had.
The alternative, to answer subscriptions on the stream loop, needs a copy of each log's map there, and a second ordering between a subscription and its cancellation.

The events of one callback are posted together. So a subscription's response always precedes its first frame, and a batch of commits costs one wake-up.

Two things had relied on the single loop:

- **A catch-up went live because no commit could come between its last read and its end.** A read now takes a round trip to the commit loop, which a busy log's commits overtake. So the stream loop keeps the last
  2 MiB of committed entries while a log has a catch-up.
- **The commit loop blocked when routing fell behind,** which bounded the memory. It now omits events beyond 64 MiB of backlog, and the subscribers catch up.

`LaggingSubscribersShareOnePass` found a third: subscriptions of one packet can reach the stream loop in separate batches, and the first cursor then read two entries before it saw those behind it. It now looks again before its read.

Only an entry of 512 KiB or more is still routed on the thread pool, and only the stream loop can wait for that.

## Counts

In the simulator (`append_cost_test.cc`): 90 KB every 750 us, eight shards on eight workers, and reads at each acknowledged LSN. The former loop did the work of both columns, apart from the hand-over.

| For each append | Commit loop | Stream loop |
|---|---|---|
| Sends | 4.4 | 8.0 |
| Bytes sent for each byte of log | 2.01 | 0.99 |
| Wake-ups | 8.6 | 2.3 |
| Callbacks | 33 | 11 |

With the stream loop stopped, 1,000 appends commit at their full rate, and the shards continue at a follower.

## Times

`main_journal_disk.toml` with `--seed 90417 --duration 16`, three alternating runs on an idle VM with 32 AMD EPYC vCPUs and 0.05 to 0.8 cores of steal. All held 120 MB/s, and no read failed or was wrong.
Times are in ms. The floors' p99 was 0.39 to 0.54 for reads and 0.8 to 1.3 for commits.

| | Commit p50 | Commit p99 | Read p99 | Splitting shard's p99 | `append_to_read` p99 | Log servers' cores |
|---|---|---|---|---|---|---|
| One loop | 4.3; 4.5; 5.1 | 17; 9.3; 24 | 2.7; 1.8; 1.5 | 1.7; 2.4; 1.8 | 18; 10; 24 | 3.8 to 4.7 |
| A stream loop that routes and writes on the pool, as the one loop did | 2.1; 2.2; 3.3 | 9.9; 8.1; 11 | 4.3; 3.2; 5.7 | 6.1; 5.1; 8.2 | 12; 9.6; 15 | 5.2 to 5.7 |
| A stream loop that does both itself | 1.9; 2.2; 2.0 | 5.9; 6.7; 5.8 | 2.7; 3.6; 1.9 | 3.8; 6.3; 5.4 | 7.5; 8.3; 6.7 | 5.0 to 5.2 |

The commits of `whole_log.toml` only measured the disk that all its nodes share, with p50s from 2.7 ms to 5 s in no order of the variants.

**My first wrong guess** was that the read p99 would hold once no frame passes through the commit loop. It rose as in the rejected prototype, although the time from an append to its read fell by half or more.

**My second** was the reason. The single loop had written each frame before the acknowledgement, so I took the rise for stalls of the stream that had earlier counted as commit latency. I made the reply to an append wait,
for at most 8 ms, if the stream loop had not routed its entry. That did not help, and neither did moving the secondaries' streams to a follower. A second series of three alternating runs, with 0.05 to 0.7 cores of steal:

| | Commit p50 | Commit p99 | Read p99 | Splitting shard's p99 | The same before the split | `append_to_read` p99 |
|---|---|---|---|---|---|---|
| One loop | 4.5; 4.4; 4.4 | 14; 11; 11 | 2.1; 1.3; 1.2 | 2.2; 1.8; 1.4 | 1.7; 1.4; 1.3 | 15; 12; 11 |
| The third variant above, with the fixed delegation | 2.2; 1.8; 1.9 | 7.9; 5.1; 6.7 | 6.1; 2.8; 5.2 | 8.0; 4.8; 8.1 | 4.5; 1.8; 2.7 | 12; 6.8; 9.9 |
| The same, and the reply waits | 2.0; 2.2; 2.2 | 8.0; 8.3; 8.8 | 5.0; 6.1; 5.4 | 11; 12; 7.2 | 2.3; 4.7; 4.9 | 12; 12; 12 |

| The same runs | p99 of the generator's own send delay | p99 of the concurrent floor of reads | Log servers' cores | Steal, cores |
|---|---|---|---|---|
| One loop | 0.52; 0.36; 0.34 | 2.2; 1.7; 1.8 | 4.4; 3.8; 3.8 | 0.17; 0.10; 0.05 |
| With the fixed delegation | 1.8; 0.75; 1.3 | 2.8; 2.1; 3.0 | 6.1; 6.2; 6.1 | 0.68; 0.06; 0.16 |
| And the reply waits | 1.6; 2.2; 2.1 | 3.0; 3.0; 3.1 | 5.9; 6.0; 6.1 | 0.19; 0.44; 0.36 |

**My third** was that the stream loops' polling and [reserved CPUs](thread-placement.md) starved the generator and the shard workers. A third series, on such a VM, with three alternating runs:

| | Commit p50 | Commit p99 | Read p99 | Splitting shard's p99 | `append_to_read` p50 | Generator's delay, p99 |
|---|---|---|---|---|---|---|
| One loop (a232e011) | 4.4; 4.0; 4.4 | 51; 10; 9.5 | 1.8; 1.2; 1.4 | 1.5; 1.9; 1.3 | 4.9; 4.4; 4.9 | 0.34; 0.34; 0.39 |
| A thread that neither polls nor reserves a CPU, and a follower for the secondaries (7a9204a4) | 1.7; 5.4; 1.9 | 4.9; 14; 5.6 | 7.4; 16; 4.1 | 7.9; 93; 6.0 | 2.2; 7.8; 2.5 | 0.30; 3.0; 0.84 |
| And [compressed, shared streams](one-stream-per-server.md) (f5172fc9) | 1.8; 1.7; 2.0 | 5.2; 5.6; 7.2 | 7.9; 8.7; 9.9 | 7.4; 13; 33 | 2.5; 2.5; 3.3 | 0.54; 0.54; 0.88 |

The second run of the second row had 2.7 cores of steal, and all others at most 0.22. The generator's delay fell again, but the reads got worse.
Their p99 now exceeds that of the commits, so the frames themselves are late.

**The trace found the cause:** three runs of afa289e0, which is the last row with later changes, and three more with `perf`. The slowest reads waited 5.7, 6.3 and 29 ms for their LSN, and under 2 ms in every other stage.
The two stream loops that fed shards were 85 to 88% and 67 to 74% busy, with half of that time in steps above 1 ms, and they also waited for a CPU for 25 to 31% of a core. The commit loops, which reserve one, waited for 1%,
and were 58 to 62% busy. Of the stream loops' 5.4 s of CPU time, routing and decoding took 2.3, LZ4 1.35, sends 0.7 and TLS 0.3. So the saturated loop had only moved, to where its queue delays reads instead of commits.

On separate machines, in one run each, f5172fc9 had commits of 13 / 116 ms (p50 / p99) in `main.toml` against 33 / 500, and held 120 MB/s in `whole_log.toml` without a failed read, against 103 MB/s and 232,819.
The leaders' loops there had been only 35% busy, so that gain is probably from the compression and the [stable delegation](fixed-delegation.md), not from the thread.

### The default, without the thread

Two more series with the same command, on two such VMs, each with three alternating runs. All held 120 MB/s, and no read failed or was wrong. The candidates include every other change since a232e011.

| | Commit p50 | Commit p99 | Read p99 | Splitting shard's p99 | `append_to_read` p50; p99 | Log servers' cores | Steal, cores |
|---|---|---|---|---|---|---|---|
| First VM: a232e011 | 4.2; 4.2; 5.1 | 15; 11; 13 | 2.5; 1.1; 2.5 | 2.8; 1.3; 2.5 | 4.7, 4.6, 5.7; 16, 12, 14 | 4.3; 3.8; 3.7 | 0.53; 0.06; 0.33 |
| 35b755df | 12; 46; 4.0 | 70; 166; 11 | 28; 1,130; 1.4 | **56; 1,008**; 3.2 | 14, 68, 4.5; 82, 186, 12 | 3.5; 3.6; 3.5 | **4.8; 8.5**; 0.05 |
| Second VM: a232e011 | 3.7; 4.0; 4.4 | 15; 15; 9.0 | 2.3; 2.1; 1.4 | 5.7; 2.9; 2.0 | 4.2, 4.5, 4.9; 16, 16, 9.7 | 4.7; 4.1; 3.6 | 0.13; 0.26; 0.06 |
| 5b567c86 | 3.7; 4.5; 4.4 | 9.3; 11; 11 | 1.4; 2.1; 2.2 | 2.0; 1.6; 2.4 | 4.2, 5.1, 4.8; 10, 12, 12 | 3.7; 3.6; 3.5 | 0.15; 0.85; 0.43 |

**With less than one core of steal, the default is neither slower nor faster than the one loop:** the ranges of every latency overlap. The second series was run because steal had left the first with one usable run of the candidate.
In the two others the generator's own send delay had a p99 of 14 and 1,114 ms. a232e011 had no such steal in this workload, so the runs do not show which of the two tolerates it better.

## A catch-up that never ended

On separate machines `stream_catch_up_bytes_total` grew by exactly the rate of the log for seconds, while shards were 130 ms behind. A cursor's step was a sixteenth of its lag. Each step has a fixed cost of several ms in hand-offs,
so the cursor settled at the lag whose step lasted as long as the log needed to grow by it. The hops of the stream loop add to that cost, but the rule is older.
A step now covers the whole lag, up to 8 MiB. If commits overtake one that has reached the end of the log, the next runs on the loop. `CatchUpEndsAlthoughSmallStepsAreSlowerThanLog` failed before. This has not run on separate machines.

## What is left

- The thread needs both a reserved CPU and less work: routing and compression on other threads, in parallel, with only the sends on the loop.
- A fast network with a machine for each server, where the thread should cost the reads least.
- Catch-ups still read and verify their entries on the commit loop.
