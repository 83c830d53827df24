# Frames before the commit, and reads that prove it

## Problem

The leader sent an entry's frames and its acknowledgement at the same moment. A read at that LSN then raced with the fan-out to about 16 workers, whose sending threads
often waited for a CPU. In [the trace](latency-trace.md) of `main.toml`, the slowest 2% of the splitting shard's reads waited 2.9 ms for their LSN.

## Options

A shard may hold only committed log, so the question is how it learns of the commit.

| Option | Verdict |
|---|---|
| Early frame, then a notice at the commit | Not built alone. It doubles the sends, and the notice races with the read just as the frame did |
| Take the read's LSN as the proof | Wrong. A client may ask for an LSN that is not acknowledged, and another leader can commit other records up to the same LSN |
| The read carries the committed epoch and index | Right for a correct client. But one with only a read token could make a shard store an entry that is later replaced |
| **The same with a MAC under the leader's secret** | Chosen |
| Ingest before the commit, and rewind | Not built. It would also take the ingest of a commit burst off the reads' path, but every flush, image and FSM outline would need a second position |

The secret is in `LogDelegation`, which already reaches the followers and every frame. So a delegate's early frames work too, and the log needs no new hook.
The secret has 64 bits from the runtime's generator, which is not a cryptographic one.

The confirmation still follows, for shards whose reads bring no proof. It is delayed like an idle frame, and so shares the send of the next early frame.
Only WAL entries of up to 512 KiB go early, at most 32 ahead of the commit.

## Who gets which frames

| Reads ahead of the replica | Frames |
|---|---|
| None | In batches, after 8 to 12 ms or 64 KiB |
| With a proof, at least one in 16 entries | Early, for 1 s |
| With a proof, rarer | In batches; the read fetches them in one round trip |
| Without a proof, as from a process that does not write | At the commit, for 1 s (formerly 5 s) |
| A hedge | As above, for 50 ms (formerly 5 s) |

## Measurements

Mean wait for the LSN among the slowest 2% of reads, in us. `main.toml` on otherwise idle VMs with 32 vCPUs. The rows are from different VMs, each with a slow disk
(1.2 to 2.4 ms a write) and commit p99s of about 300 ms, so only the stage is comparable. The second row also has [sliced ingest](sliced-ingest.md).

| | Steal, cores | All reads | During the split |
|---|---|---|---|
| 54e35782 | 1.9 | 1,848 | 2,862 |
| Early frames, two runs | 0.3 in the first | 635; 433 | 337; 273 |

**The split read p99 did not fall in those runs:** 8.8 and 9.6 ms. Its largest stage is the request's wait for the shard's loop, which was preempted.
In the simulator, no read at the acknowledged LSN waits any longer (`early_frame_test.cc`).

`main.toml --scale 0.01` on 12 cores of an overloaded machine, where wakeups merge and cost less than on an idle one:

| Variant | Workers a server | Log + shard cores | Median wait for the LSN, us |
|---|---|---|---|
| 54e35782 | 1 | 0.95 + 0.39 | 5 |
| Early frames for every reading shard | 1 | 1.07 + 0.49 | 8 |
| 54e35782, alternating with the next row | 4 | 1.30; 1.25; 1.77 | 6 to 9 |
| Sparse reads fetch their frames | 4 | 1.38; 1.32; 1.29 | 107 to 231 |

So early frames cost about 0.2 cores there, and fetching wins that back at the price of a round trip. I had expected it to remove most of the load.
It does not: replication of 1,333 appends a second alone takes the three log loops about 0.7 cores, against a target of 0.5 for all servers.
The shorter demand of a hedge was not measured.

## What the changed timing exposed

- `ReadsThatWaitedForARestartAllSucceed` lost 4 reads. A replica's first catch-up ends with its first live frame, which can have been queued for seconds.
  Reads that had waited through the catch-up then got the final `kTimeout` instead of `kUnavailable`. They now stay part of the outage.
- `CatchUpThatOutlastsGracePeriodDoesNotStopCommits` needs 33% of the writer's rate in each second. Five seeds gave a lowest second of 32 to 37% without the frame queue, and 29 to 40% with it.
- I first added the planted defect `ingest_before_commit` to the random simulation. One of 263 seeds failed, with a slow recovery and not with a wrong page, so that is no evidence
  of detection. A scripted test shows the defect instead.
