# The cost of a small append

## Problem

On separate machines, at a quarter of the fleet's target, an append of about 9 KB took 1.4 ms of log loops, with 8 disk writes and 10.5 loop steps. Four times the bytes added only a third, so the cost is in messages.
Each loop led 490 appends a second, followed 980, and had about 40 peers. So a link between two log workers carries 25 requests a second, and has nothing to combine. A journal has: it takes 1,470 entries a second.

By the code, one append caused these sends:

| Sends | Of |
|---|---|
| 2 + 2 | The entry, and its replies |
| 2 + 2 | The commit index, 1 ms later, and its replies |
| 1 | The writer's reply |
| Up to 14 | Early frames to 7.2 shard workers, and their confirmations |

## Method

`small_appends.toml` has the fleet's mix of appends at 1,800 a second. It ran on four cores of an overloaded machine, with `perf stat -e task-clock,syscalls:*` on the log workers' threads for 4 s.
With all its 14 servers, the cores were saturated and the CPU time the same in all variants. So the table is for 3 log servers, one shard server and no reads, which leaves out most streams.
There is one run for each cell: journals in memory first, then on the shared disk. The counts repeat; the times are only indications.

| For each append, over three replicas | Before | Late commit index | Also shared frames, forced to 2 ms |
|---|---|---|---|
| Sends | 6.4; 5.7 | 5.1; 4.5 | 4.6; 4.1 |
| Timer changes in the kernel | 1.0; 1.1 | 0.5; 0.5 | 1.5; 1.2 |
| Submissions of writes | 4.4; 3.2 | 4.4; 3.2 | **1.3; 1.05** |
| CPU time of the loops, ms | 0.66; 0.71 | 0.49; 0.51 | 0.50; 0.48 |
| Commit p50, ms | 3.3; 5.4 | 2.5; 6.4 | 3.9; 8.6 |

The loops of "before" were busy enough to poll, which is part of their CPU time. Three servers share few links, so the old code already combined half of its commit indexes; in a fleet it cannot.
`SmallAppendTest` has the counts without that effect: 4 requests for each append became 2, or 2.34 for logs that append five times a second, and 3 frames became 1 on busy loops.

## Decisions

**The commit index waits for the next entry.** Only a follower that streams the log, or may start to as a delegate, needs it at once. A follower's reply says whether it has subscribers; one of version 8 is treated as if it had.
The wait is 22 to 44 ms, below the 50 ms after which a shard calls a follower stalled. One timer serves the worker: one for each link would cause 2,000 wake-ups a second, more than it saves.
The cost is that a stream that opens at a follower, or a read of the log there, can wait that long once.

It had one unexpected effect. Where all three replicas archive the same tail to free a journal segment, as in tests with tiny journals, their objects now end at different entries instead of having one name.
The archive read overlapping objects one after another, which took a finding's read above its 2 s in 10 of 12 traces with a store of 300 ms. They are now read concurrently, and none of 12 fails, but that test's read takes 6 to 8 s instead of 2.

**An append no longer arms the link's timer of 1 ms,** which fired although the entry had been sent. It was not measured by itself.

**Logs share journal frames only on a busy loop.** The formats, and the order of a frame and its durable end, are unchanged, so the journal detects what it did before.
This was expected to be the large gain, and is not: the writes fall to a third, but the loops' time by 0 to 6%, because the timer costs about what it saves. Commits take 1.4 to 2.2 ms longer.
It is kept for disks with a limit on operations, and starts at 35% of utilization, so that a fleet with room for a zone's loss pays at most 0.7 ms. By calculation, an interval of 1 ms saves only a fifth of the journal's wake-ups, and 2 ms half.

## Not built

| Option | Why |
|---|---|
| No receive after a short one. Boost.Asio tries one, and about half of all receives return nothing | All receives together are 4% of a log loop, and 7% of a shard loop. It needs an own reactor |
| The frame and its durable end as linked io_uring requests | The kernel starts the second one on the submitting thread, so the wake-up would probably stay |
| Asking only one follower for a durable end | The commit would lose the faster of two followers |

## What is left

The cost is not halved. The rest of the profile is flat: sends 14%, `epoll_wait` 10%, routing 5%, receives 4%, the journal 5%, validation 3%.
The largest item is the streams. `FrameBatcher` sends a confirmation alone if its channel has been quiet for 12 ms, which in a fleet is the usual case. Each is also a wake-up of a shard loop.
