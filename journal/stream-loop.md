# A second event loop for routing and streams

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
| **A stream loop to which a connection moves** | Chosen. The protocol is unchanged |

## Design

A connection moves with its first subscription: descriptor, TLS session, and unread and unsent frames. The commit loop keeps its `RpcChannel`, and still handles every incoming frame, which the stream loop forwards.
That costs the rare requests of a shard two more hops. In return the stream loop sees subscriptions, appends and commits in one order, and all races between them are those that one loop already had.
The alternative, to answer subscriptions on the stream loop, needs a copy of each log's map there, and a second ordering between a subscription and its cancellation.

The events of one callback are posted together. So a subscription's response always precedes its first frame, and a batch of commits costs one wake-up.

Two things had relied on the single loop:

- **A catch-up went live because no commit could come between its last read and its end.** A read now takes a round trip to the commit loop, which a busy log's commits overtake. So the stream loop keeps the last
  MiB of committed entries while a log has a catch-up.
- **The commit loop blocked when routing fell behind,** which bounded the memory. It now omits events beyond 64 MiB of backlog, and the subscribers catch up.

`LaggingSubscribersShareOnePass` found a third: subscriptions of one packet can reach the stream loop in separate batches, and the first cursor then read two entries before it saw those behind it. It now looks again before its read.

Large entries are still routed, and large batches written, on the thread pool. Only the stream loop can wait for that.

## Counts

In the simulator (`append_cost_test.cc`): 90 KB every 750 us, eight shards on eight workers, and reads at each acknowledged LSN. The former loop did the work of both columns, apart from the hand-over.

| For each append | Commit loop | Stream loop |
|---|---|---|
| Sends | 4.4 | 8.0 |
| Bytes sent for each byte of log | 2.01 | 0.99 |
| Wake-ups | 8.6 | 3.3 |
| Callbacks | 33 | 11 |

With the stream loop stopped, 1,000 appends commit at their full rate, and the shards continue at a follower.

## What is left

The stream loop sends once to each worker of a shard server, and not once to each server. Catch-ups still read and verify their entries on the commit loop.
