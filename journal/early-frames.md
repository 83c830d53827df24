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
The secret has 64 bits from the kernel's generator.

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

With all files in memory, on a quiet VM (steal 0.03) and without a control. Stages are the median and the mean of the slowest 2%, in us:

| | Read p50; median p99 of a second | Late | Request | LSN | Queue | Page | Reply | Commit p50; p99 |
|---|---|---|---|---|---|---|---|---|
| `main.toml` | 272; 1,912 | 21; 80 | 71; 314 | 1; 1,300 | 2; 88 | 27; 48 | 70; 408 | 1,561; 4,918 |
| `whole_log.toml` | 212; 1,931 | 12; 22 | 50; 232 | 1; 1,234 | 2; 106 | 21; 44 | 59; 328 | 1,550; 4,865 |

The latter's split read p99 was 2.3 ms, **so the targets are missed, and with fast commits the wait for the LSN is still 60% of the tail.** I had assumed that a quorum's millisecond always
covers routing and sending. But each is a job of the leader's foreground pool, whose threads waited for a CPU for 0.6 cores, under each of ten placements. A send job also holds all of its
connections until its slowest thread ends. Commit e23389c3 has switches for one sending thread, for sends from the loop, and for a short spin after each job.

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

## Who sends the frames

The switches of e23389c3 in `whole_log.toml`: one run of 6 s each, with all files in memory, on an otherwise idle VM (steal 0.1). The short spin and `main.toml` have no result.

| Sender | Read p99, ms | Split read p99, ms | Wait for the LSN of the slowest 2%, us | Commit p50; p99, ms |
|---|---|---|---|---|
| Up to 4 threads | 2.08 | 2.9 | 1,363 | 1.47; 4.7 |
| 1 thread | 2.46 | 4.0 | 1,405 | 1.49; 4.9 |
| **The loop, up to 60 KiB for each connection** | 1.60 | 1.8 | 946 | 1.41; 4.2 |

The loop now sends. The trial gave larger writes to one thread; they keep up to four, so that bulk ingest and catch-up stay parallel.

Commit 63b32aa6 [alternates](machine-interference.md) the two senders each second, for 15 s each, with all files in memory. Medians over those seconds, in ms:

| Workload | Steal | Sender | Read p50; p99 | Wait for the LSN of the slowest 2% | Commit p50; p99 |
|---|---|---|---|---|---|
| `whole_log.toml` | 1.0 | Threads | 0.33; 3.7 | 1.27 | 2.6; 9.4 |
| | | Loop | 0.23; 1.4 | 0.31 | 3.6; 9.7 |
| `main.toml` | 1.4 | Threads | 0.40; 3.4 | 0.80 | 2.8; 8.2 |
| | | Loop | 0.35; 2.5 | 0.09 | 4.3; 9.8 |

**So reads gain and commits lose.** The leader's loop was 80% busy over runs in which it sent for a third of the time, against 66 to 69% on other VMs without. That suggests that sending
[saturates it again](parallel-writes.md). [main-job-steps.md](main-job-steps.md) has full runs of both.

## What the changed timing exposed

- `ReadsThatWaitedForARestartAllSucceed` lost 4 reads. A replica's first catch-up ends with its first live frame, which can have been queued for seconds.
  Reads that had waited through the catch-up then got the final `kTimeout` instead of `kUnavailable`. They now stay part of the outage.
- `CatchUpThatOutlastsGracePeriodDoesNotStopCommits` needs 33% of the writer's rate in each second. Five seeds gave a lowest second of 32 to 37% without the frame queue, and 29 to 40% with it.
- I first added the planted defect `ingest_before_commit` to the random simulation. One of 263 seeds failed, with a slow recovery and not with a wrong page, so that is no evidence
  of detection. A scripted test shows the defect instead.

## Independent test

By a model that did not write the code. It found no ingest of an uncommitted entry.

**The secret was predictable in principle.** It came from the Mersenne Twister that also makes IDs and object names. No attack was built.
Every random value of the system runtime now comes from `getentropy`, 32 at a time, so no caller has to choose a generator. The cost was not measured. Only a node may subscribe, so no client receives the secret.

`early_frame_fault_test.cc` pipelines appends, reads at acknowledged and at unacknowledged LSNs, and starts a split shortly before each of three faults: an isolated leader that still
reaches the shards, a power loss of the leader, and one of all log servers. Other rows then take the same LSNs. Half of the seeds stream from a delegate. 400 seeds passed; the suite runs 6.

| Planted defect | Detected by |
|---|---|
| `ingest_before_commit`, frames from the leader | A wrong page in 20 of 20 seeds |
| The same, frames from a delegate | A wrong page in 20 of 20 seeds |
| A proof also commits the frames of earlier epochs | `frame_queue_test.cc`, and none of the 6 seeds. Probably a shard has always left the former stream before it learns the next secret |

Two attempts to replace a delegate's entries failed. With the delegate cut off and the leader restarted, the log [waits for the third replica](bugs/bug-restarted-leader-needs-third-replica.md).
With a slow disk at only one follower, the defect showed in none of 20 seeds, probably because the leader's durable copy won the election.

A log that cannot commit sends 32 early frames and no more, which `stream_server_test.cc` now checks. So a replica holds at most 16 MiB of early pieces.
The sum over many stalled databases has no limit of its own, and was not measured.

### The wakeup without a lock

Another model read a4a777bc, and found no lost wakeup of a posted callback. The poster adds to the inbox and then reads `is_sleeping_`; the loop sets that and then reads the inbox, all with sequential consistency.
A poster that finds a wakeup pending relies on its handler, which ends the sleep, and the loop reads the inbox after each handler.

- `stop` had the same pattern with `is_pending_`, but the loop read the request with an acquire load, for which the memory model allows a lost stop. It is now sequentially consistent. x86-64 has the same instruction for both, so there is no test.
- A thread that is preempted between setting `is_pending_` and writing the eventfd delays the wakeups of other threads, until it runs or the loop has another event. The window is a few instructions. It was neither observed nor changed.
