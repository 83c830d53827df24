# Showing why a database is slow

## Problem

In a test of release 0.4.0, a writer's commits took 10 s while the status page said "Healthy" and showed no lag. The page checked only that servers answer. The nodes' histograms
mix all databases of a worker, and `log_throttled_seconds_total` names neither a database nor a shard. With 30,000 databases, nobody could tell which one was slow, or why.

## Where the figures come from

| Option | Why not |
|---|---|
| Metrics with a label for each database | 30,000 databases with 2 histograms of 18 series are a million series, from each replica |
| Fields in the workers' replies to the controller's pings | Every ping would carry them for every active database, although an operator rarely looks. The controller's one loop was 92% busy at the fleet's target |
| Fields in `LogStatus` and `ShardStatus`, which the page already requests | `LogStatus` waits for a majority to confirm the leader, so it does not arrive when replication is the cause. `ShardStatus` opens an idle shard, and omits the reads of warm replicas |
| **Two requests that a worker answers from memory** | Chosen. They cost nothing until someone asks, and the controller is not involved |

The overview asks every log worker for its slowed writers, since the list of databases shows only 25 of them. A worker examines each of its logs for that, and yields after every 32.

## The meter

- **A stalled request is in no histogram,** so the worst case would look idle. Each request is therefore in an intrusive list while it runs, and the report has the age of the oldest.
  That needs no allocation, and an observer that outlives its meter finds itself unlinked.
- Two intervals of 5 s rotate when a request ends, so there is no timer. The buckets grow by a factor of 2^(1/4), and only up to the slowest request.
- Reads are counted for each database and worker, not for each shard. The shard ID in a request is unchecked when the measurement starts, so a client could create any number of meters.
- The commit latency includes the delay of a rate limit, which `log_append_seconds` omits on purpose: the alert on that histogram is about the server, and this figure is about the user.

The cause and the shard come from [the admission of appends](append-admission.md). A writer that waits for each commit reaches none of its limits, even on a disk that takes seconds.
So a commit p99 or a pending commit of 1 s counts as slowed too, with the cause `slow_commits`.

## Tests

The browser test provokes the rate limit and a shard with stalled flushes for real. For each consumer, the hook `fault.log.throttle.CAUSE` also makes the admission withhold its credit, because a full journal or a
saturated loop cannot be held for seconds on a shared machine without a failover. The admission's own tests decide whether it finds the right cause.

## The open database

The page selected its database by name. When another database took that name, the page switched to it, and a half-filled form would have branched it. A name now only selects the ID, which then replaces it in the URL,
and the admin API takes `database_id` wherever it takes the parameter `database`.

## What is left

- Nothing explains a slow *read*, such as a wait for replay, the device or the object store.
- No alert names a database. Those of computes identify it by their instance.
- The cost of the meter, two clock reads, a hash lookup and a logarithm for each read, has not been measured.
