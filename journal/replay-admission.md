# Bounding the replays of a shard worker

## Problem

A read opened its shard's replay at once, outside the limit of 8 background replays. After a restart or a failover, thousands started together. Their frames queued on the log servers' links and loops,
pings and subscriptions timed out behind them, and each repeated subscription queued the same frames again. [The bug's entry](bugs/bug-dense-restart-fails-reads.md) has the trace and ten experiments that failed.

## Design

Every subscription of a replica that has not been live yet takes a turn of `ReplayAdmission`. The shards of a database share one, so that they still share a cursor, and databases with waiting reads go first.
Serving replicas, and split children that inherit from one, need none.

| Option | Outcome |
|---|---|
| A fixed limit of 4 | Not built. A worker can have 3,000 active databases, and on busy loops a replay takes several round trips of 20 to 50 ms, so the last read would wait beyond its 30 s |
| Refusing the other reads with `overloaded` | Not built. They already wait and retry as `unavailable`, and a refusal would lose their order |
| Permits of `IoScheduler` | Not built. A tail's size is unknown before its replay, and a waiting replay must change its class when a read arrives |
| A limit that follows the duration of replays | A long or stalled replay says nothing about congestion; an outage of the object store would reduce the limit for healthy logs |
| **A limit that follows the delay of the subscription's reply** | Kept. That reply waits in the same queues as the frames, whatever the tail's size. The limit doubles in each round of prompt replies, up to 64, and halves after one above 200 ms |

A replay stops counting after 1 s, so that a long or stalled one blocks no other. Interrupted replays do not raise the limit, and replays without reads [yield to those with reads](bugs/bug-read-waits-behind-background-replays.md).

## Result

`RestartTest.ReadsSucceedDuringOverlappingReplaysOfThreeServers` restarts three shard servers 1 s apart, with 240 tails of 230 KB on links of 1 MB/s. One tail occupies a link for 0.23 s, so two of them get its log server suspected.
One deterministic run each:

| Lowest limit | First limit | The limit grows | Failed reads of 130 | Suspicions of log servers |
|---|---|---|---|---|
| No admission | | | 92 | Not counted |
| 2 | 4 | After a prompt reply | 19 | 33 |
| **1** | **4**; also 2 or 1 | **After a prompt reply** | **0** | **5** |
| 2 | 4 | Only if the whole replay took under 200 ms | 0 | 19 |
| 1 | 4 | The same | 0 | 3 |
| 1 or 2 | 2 | The same | 0 | 0 |

The last rows look best here, but were not chosen: on loops with round trips of 70 ms no replay ends within 200 ms, and the limit would stay at 2 although nothing is congested. That case was reasoned, not run.

## Left

- `IdleShardManager` still opens only 8 databases at a time without a request. That limit also bounds the open replicas and the reads of the spool, so it was not merged into this one.
- Each worker decides alone. A log server with 100 shard workers can still get 400 replays at once, and only its limit on catch-up memory orders them.
- If replies take over 200 ms for another reason, a worker replays at most five databases a second.

## A catch-up that stopped slowing its writer

A shift of the simulator's trace made `SlowPublicationTest.ShardThatIngestsLessThanTheWriterSendsSlowsItAndCatchesUp` fail. The admission was the first suspect, but one database never waits for it.
In two of six traces the shard's lag rose from 2.4 to 5.9 MB within 40 s. A replica stops reporting when its write pressure has not fallen for 10 s, and a catch-up restored its pressure between two reports, so its flushes looked stalled.
An advance of a first catch-up now counts as a fall of the pressure. In twelve traces the lag then fell steadily, to under 0.2 MB at 160 s.
