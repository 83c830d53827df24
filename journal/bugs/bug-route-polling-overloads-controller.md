# Slow calls make a fleet collapse

Found by the benchmark `fleet.toml`. The diagnosis and the fixes are from unreleased work after 0.2.0, by a model.

## How it showed

With 30,000 databases, reads timed out from the fifth second to the end: 587,246 failed, and 705,521 in a later run of 0.2.0. The read p99 was
37 s and the commit p99 18 s.

## Causes and fixes

The steady load is small. The collapse came from work that grows when calls become slow. These were found by sampling all metrics and threads every 2 s.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| **An append that waits 100 ms, or a read that waits 50 ms, made its database ask all six seeds for its route, 10 to 40 times a second** | The controllers had a full run queue for 100 s, missed their pings and failed running log servers | Below | `ClientTest.OutageCausesFewRouteRequests...`, `FleetTest.AwaitedRoute...` |
| The verifier took samples out of its bounded queue before it waited for its turn, which kept idle shards open | 145,000 open shards, and rising | A waiting round counts. Digests are sampled only while the queue is below 2 s | `SamplesOfManyStoresDoNotKeepThemOpen` |
| The activity sample rebuilt a hash table of all open shards within a ping | 17% of a worker with 27,000 shards, in single steps | It merges sorted vectors, and yields after 256 shards | None |
| A nearly full write buffer sorted all stores every 5 ms | From the code | The interval grows by 10 µs for each store | `PassesOverManyStoresHaveBoundedRate` |
| Idle flushes stayed queued after their databases had resumed | 200 flushes a second for 110 s | They are dropped | `QueuedFlushIsDroppedWhenDatabaseResumes` |
| A new shard left its log's leader, which refuses until its first commit, and later moved back | 300 to 1,100 moves a second | It stays | `StreamsOfNewDatabaseStartAtLogLeader` |
| The event loop polled no socket while disk reads kept completing | From the code; running log servers were suspected after each restart of a shard server | It polls after four rounds | None |

| Option for the routes | Outcome |
|---|---|
| Longer intervals | Every failover gets slower by as much |
| An interval in proportion to the controller's latency | It keeps the controller saturated |
| One seed for most refreshes | It leaves 120,000 requests a second |
| **The controller holds the request until the route changes** | Chosen: `AwaitRoute`, one request a second for a waiting database |

A paused or superseded controller would hide a change. Each client therefore also asks all seeds, about four times a second for all its databases together, and without that
limit while it gets newer routes. The interval has jitter, or one database could take every turn.

The first guess had been the opening of 23,000 shards. Most of them had never closed.

## Result

In the unreleased work `fleet.toml` then had no failed call, a read p99 of 7.7 ms and a commit p99 of 59 ms, in one run. That code had
[further changes](../unreleased-work.md). **The benchmark has not been run on this code.**

## Cost and limits

One new message type. Without an active controller, a client with many waiting databases learns their routes more slowly. The Python client and released C++ clients still poll.
