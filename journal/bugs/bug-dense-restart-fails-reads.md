# Restarts in a dense fleet fail reads

Found by the benchmark `fleet-restart.toml`. Open: twelve causes are fixed. The workload still failed after the first seven.
[dense-restarts.md](../dense-restarts.md) and [unreleased-work.md](../unreleased-work.md#open) have the earlier attempts.

## How it showed

1,133 to 29,683 reads failed, and commits took up to 39 s. A model repeated the workload with each node's metrics sampled every 2 s, on 22 cores of an overloaded machine.
In two runs 22,283 and 19,358 reads failed, and 348 and 602 writers. The log's rate fell from 39 to below 5 MB/s before any shard server had restarted.

## Fixed causes

| Cause | Evidence | Fix |
|---|---|---|
| A log server stopped while the previous one still replayed its journal or recovered, so no log had a majority | log-3 got SIGTERM 0.6 and 1.8 s before log-2 was up | The hand-over starts when the other servers of its logs are up and recovered, or after 18 s |
| The controller answers `timeout` after 1 s and expects a repetition. The node exited instead, although it had 5 s | `hand_over_failed` after 1.0 to 1.1 s at every log server | The node repeats the request |
| A restarting leader answers probes but refuses subscriptions. Each stream left its follower for it again after 200 ms. The probe that detects this is rate-limited, and the move was not | Up to 30,000 moves a second; afterwards below 1,500 | A stream leaves a usable follower only after a probe |
| A saturated event loop reads each connection once in a round, 128 KiB with TLS. Two replication links carry as much as 300 clients, but got the share of two. At 13 MB/s they fall behind once a round takes 10 ms, time out, and send everything again | From the code. Replication fell to 2 to 7 MB/s with all log servers up, while they answered 13,000 appends a second | A connection without a client's quota reads on for a quarter of the time that it has waited, at most 20 ms |
| A follower that answered late counted as unreachable, so every waiting log asked for a new leader | From the code. Appointments continued at the controller's limit of 700 a second until the end | A timeout with other replies meanwhile is no outage |
| The controller acted on such a request after it had been queued for seconds, although the leader had recovered | From the code | A later report withdraws it |
| A serving shard that changed its source waited for a catch-up permit behind thousands of replays. Its reads fail after 5 s | From the code, after `did not reach lsn` at shards that were a few entries behind | Entries in the newest 384 MiB of the journal have four permits of their own |

Profiles of the log workers were flat: routing, which the earlier attempts suspected, took 6 to 12%.

## Result

Three alternating runs on an otherwise idle VM of 32 cores, with all seven fixes together. The ranges overlap, so the totals prove no gain.
The CPUs waited for the host for 111 s in the last run after the fixes, and for 2 to 30 s in the others.

| | Before | After |
|---|---|---|
| Failed reads | 41,710; 195,063; 17,066 | 20,164; 703; 96,800 |
| Of those, in the first 30 s, in which only log servers restart | 0; 2,640; 520 | 0; 0; 0 |
| Lowest rate of the log in that time, MB/s of 39 | 17; 0; 0 | 28; 22; 27 |
| Failed writers | 0; 79; 270 | 0; 15; 221 |
| Longest commit, s | 11; 60; 69 | 44; 54; 58 |

## Three later fixes

`fleet-restart.toml` has not been run with these.

| Cause | Evidence | Fix |
|---|---|---|
| A stopping shard server flushed only tails of 4 MiB or more, 8 at a time and for 3 s. Nothing bounded the sum of the others | In the simulator, the replay of 30 shorter tails failed 51 reads. On an overloaded machine, a worker flushed 18 shards a second with 8 at a time, and 78 with 64 | It flushes its open shards for up to 15 s, the longest tail first and 64 at a time, until 4 MiB remain. A second pass of at most 3 s flushes the tails that have become long again |
| A shard server lost its shards after 4 s, also while it was starting after a planned stop | Thousands moved in the runs above | Once its new process has registered, it gets 10 s, unless that refuses connections |
| A writer resent up to 16 MiB after 5 s without an acknowledgement, behind the same appends on the same connection. The duplicates caused the next timeout | In the simulator at 2 MB/s, every append of a backlog was sent twice. It is probably, but not provably, a cause of the long commits above | While the connection delivers replies and has unsent bytes, a writer resends only after half of its retry timeout |

A third of the active databases, with three restarts of shard servers and none of log servers, ran once before and once after them. Neither run failed a call.
The commit p99 fell from 1.8 to 0.26 s, and the longest read from 8.9 to 5.3 s, but the machine also had less other load. The stops flushed 78 to 100% of their 2,000 shards.
A first version with 8 flushes at a time reached 8 to 14% of them, and a commit took 26 s in that run.
With all seven restarts, one run of that size failed no call after the fixes; the longest read took 4.3 s, and the longest commit 0.4 s. It was not run before them.
Each worker flushed about 2,000 shards in its 15 s, and the whole workload has 3,100 active ones on each.

With the fixes of planned stops too (74d69ec), three runs alternated with release 0.2.0 on that kind of VM. No read was wrong.

| | 0.2.0 | 74d69ec |
|---|---|---|
| Failed reads | 762,118; 875,592; 353,503 | 11; 258,089; 81 |
| Failed writers of 3,000 | 1,767; 416; 2,393 | 586; 3,000; 0 |
| Log, MB/s of 39 | 10; 12; 13 | 32; 0; 31 |
| Wait of the CPUs for the host, s | 174; 169; 129 | 231; 455; 14 |

In the second run, the host took over 4 cores, and no append succeeded in the measured time. Why the log did not merely slow down is unknown.
In the other two, reads failed only after the last restart.

## The local spool

A restarted shard server now takes most of its tails from [local files](../tail-spool.md), and its stop waits for warm replicas that are catching up.
That removes most of the replay in the second item below. `fleet-restart.toml` has not been run at its full size with these changes.

[Later changes](../rolling-restarts.md) shorten the stop, and give the replays for which reads wait precedence.

## Overlapping replays in the simulator

Three shard servers had 240 unflushed databases and no spool, with links of 1 MB/s in place of the log servers' capacity. They were killed and restarted in turn, under 10 reads a second.

| Interval between the restarts | Failed reads | Longest read |
|---|---|---|
| 30 s | 0 of 1,200 | 14 s |
| 1 s | 286 of 330 | Failed after 30 s |

So the overlap matters. The replays for which reads wait have no limit. By reading, their subscriptions then time out behind each other's frames, which are discarded and sent again; that was not traced.
No fix was built. A stop that waits for another server's replay needs a new field in the ping, can wait for 25 s at most, and does not help after crashes. A limit on those replays is the other candidate.
`RestartTest.ReadsSucceedDuringOverlappingReplaysOfThreeServers` failed 92 of its 130 reads.

A later trace confirmed the repetitions. The first replays queue over 1 s of frames on each log server's link. A connection then looks silent for 200 ms, so its streams move, and each move queues the tail again.
From 2 s on, subscriptions time out and probes close the connections. The log servers sent 222 MB of frames, and their queues grew to 60 s. The simulator overstates that: a host's connections share one FIFO queue, which also sends the bytes of closed connections.

| Experiment, one run each | Failed reads of 130 |
|---|---|
| A: a catch-up without waiting reads never moves | 88 |
| B: a subscription waits for 60 s | 90 |
| C: a background replay starts only while fewer than 8 replicas catch up, those with waiting reads included | 88; with a limit of 2, 89 |
| D: no catch-up ever moves | 88 |
| A and B; A and C; B and D | 87; 85; 83 |
| B and C | 1; with a limit of 4, 69 |
| B, C and D | 0; with a limit of 2 also 0, with 74 MB of frames and queues of 6.5 s |

None was kept. D undoes the fix for [a stalled source](bug-catch-up-at-stalled-follower.md), under C eight stalled logs stop all background replays, and even the passing runs lost about 500 subscriptions to closed connections.
A fix has to bound the bytes that a worker has requested, including those of replays with waiting reads.

## Admission of replays, and idle databases

[That bound now exists](../replay-admission.md), and the test above fails no read. A shard server that takes over 2 s to register again also [keeps its idle shards](../repair-order.md), which are 90% of them.

## Why a stop takes 15 s

At 15% of the workload on four busy cores, with the code of release 0.4.0, no call failed and the longest read took 4.1 s. But each shard server's stop flushed for 13 to 17 s, so restarts that are 15 s apart overlapped.
The spool should have made those flushes needless, and did not: 710 to 749 of about 930 active shards counted as not spooled.

The first guess was that the spool's writes had exceeded their 5 s. In a run at 10%, they took under 2 s and wrote 6 MB, and 578 of about 620 shards were flushed nevertheless. The new process read only 7 MB of its spool.
By the code, the spool drops the frames of a tail without a file when its memory is half full and the tail has been inactive for 5 s, which fits the preload of the small databases. Every later frame then follows a gap,
and is useless until that shard flushes. A test has since confirmed that, and [such tails are now written](../tail-spool.md#inactive-tails).

So the probable chain at full size is: gaps in the spool, a stop that cannot flush 3,100 shards for each worker, a replay of the rest that overlaps with the next stop, and the repetitions above.

## Where a restart's second goes

At 10% of the workload, a shard server has about as many databases and active shards as one of the target fleet. Two runs on four cores of an overloaded machine failed no call. Neither filled the spool's memory, so they say nothing about that fix.
In the first, the restarts of log servers delayed commits by 0.2 to 0.7 s, and those of shard servers delayed reads by 1.2 to 2.6 s. The second restarted one shard server, and its longest read took 0.98 s:

| Step | Time, s |
|---|---|
| Spool and 40 flushes, hand-over and its propagation; reads are served | 1.0 |
| Exit, start and registration | 0.23 |
| Loading 3,000 routes from the controller; every read is refused | 0.25 |
| Pointers, spool and the rest of the log for the reads that have waited | About 0.5 |

A third run, with all seven restarts and the later changes of the release, failed no call either. Commits took at most 0.22 s, and the longest reads at the four shard servers' restarts 0.5, 1.2, 1.2 and 1.6 s.

The last two steps grow with the number of databases and of active shards, so the full workload cannot stay below 1 s.
Loading the routes of active databases first would save most of the third step, and was not built. A temporary secondary for each active shard would avoid the pause, but costs a flush each: 3,100 on a worker take longer than the stop's 25 s.

## Open

- After the second or third restart of a log server, over 1% of the commits took 20 to 58 s while the log had most of its rate.
  A client's connection still gets one read in each round, so a writer's backlog may drain too slowly; the further reads of other connections would then make that worse.
- After a crash, or a stop whose flushes do not finish, a shard server replays the unflushed log of all its databases at once. A slow database flushes once an hour.
  The replays of many workers together can delay a log worker until the controller suspects it.
  The options are a second replica of each active shard before a planned stop, or a bound on the sum of a worker's tails.
- A shard server's stop does not wait for the replay of the previous one.
- Each restart of a log server causes an election for every log that it led, of which 90% are idle. At 700 to 1,500 a second, 10,000 take longer than the hand-over.
- An election without a quorum for 3 s asks for another candidate, also if the voters are only slow. That caused up to 400 appointments a second on the overloaded machine.
- A shard server whose new process has not registered after 2 s starts to lose its active shards, also in a planned restart.

## Cost

SIGTERM takes up to 25 s instead of 5 at a log server whose peer is down or recovering; it serves meanwhile. Of three log servers that are stopped together for good, two wait for 18 s.
A leader that is cut off just after a reply can take one more timeout of 1 s to ask for its successor. A saturated loop has longer rounds.
A shard server with many active shards serves for up to 18 s instead of 3 before its hand-over, and writes a layer and a manifest for each. Without etcd or the object store it tries for 5 s. An idle or small one stops at once.
A shard server that hangs in its start after a planned stop loses its shards after 10 s instead of 4.

## Tests

`HandOverTest`, `SourceSelectorTest`, `RpcTest.BulkConnectionGetsSeveralReadsInEachRoundOfSaturatedLoop`, `LogProgressTest.LeaderWhoseFollowersAnswerLateAsksForNoSuccessor`,
`LogProgressTest.ReadOfRecentEntriesDoesNotWaitForReadsOfOldEntries`, `FleetTest.LeaderThatRecoversWhileItsRepairIsQueuedIsNotReplaced` and `tests/faults/test_overlapping_stops.py`.
For the later fixes: `ReadCapacityTest.*Planned*`, `HandOverTest.ShardServer*` and `WriterTest`.

`ReadCapacityTest.ReadsContinueAfterRestartOfServerWithManyActiveDatabases` failed in the replay before the spool, with 30 databases, and with
limited links in place of CPU. A cost model for the log workers failed no read: it charged for a catch-up only after that had been sent.
