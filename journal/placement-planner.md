# One planner for the moves that restore capacity

## Problem

Placement had 16 modules with 9 timers, each with its own view of the load. Two of them moved working replicas after a fault:

- `primary_return` planned four returns for the whole cluster, waited for all four and 2 s more, and planned again. It also waited for the rebalancing of logs, which in a fleet moves thousands of leaders, 16 at a time.
- `failover_reserve` moved warm replicas on a timer of its own. It did not count the returns in progress, and ignored the measured utilization of its target.

So the fleet ran on two zones long after the third had returned. In the simulator, with 51 shard servers and 400 active databases, 900 of a zone's primaries needed 699 s to return. The target fleet has about 8,000 there.

## Design

`plan_moves` is a function of the catalog, the loads, the admission and the moves in progress. It keeps one account of each server's load and number of moves, which both rules use.
`Reconciler` calls it once a second and runs the result. A finished move stays in the account for 2 s, until the workers' reports show it.

The limit is four moves for each server instead of the cluster, because a move costs only its two servers a replay and a copy. Each target must be below 70% of measured utilization.

| | Before | After |
|---|---|---|
| Time until 900 primaries have returned (`ZoneReturnTest`, with mocks that are ready at once) | 699 s | 53 s |
| Periodic timers of `Reconciler` | 3, and a wait between rounds | 1 |
| Modules | 2 | 1 |

The limit for each server and the independence from the rebalancing of logs were not measured separately. No real cluster has run with 68 concurrent moves; each flushes its shard once.

## Repairs stay separate

`placement_repair` already consists of rules without I/O, and now also has the record of a shard's former primary. Its queue is driven by events, because a period of 1 s would triple the time to a new leader,
and a pass over 30,000 databases costs more than the few that an event affects.

Measured utilization was not added to the choice of a failover's target. By calculation, a difference of 20 points would shift about 5 of the 140 shards that a worker receives, because the count of recent choices outweighs it.

## Room for the loss of a zone

The gauge and its alert existed. The status page and `/v1/cluster` now also report a role whose loops would be over 70% busy without its largest zone, once that has lasted a minute.
No move can create that room, and refusing warm replicas without it would slow the main job for a fault that has not happened. So it is only reported.

## Slow etcd

`fleet-zone-loss.toml` ran once at 25%, on four cores of a machine with a load average of 75. No call failed. The longest commit took 3.7 s and the longest read 7.5 s, both at the loss, and no read took over 0.2 s after the zone's return.
The first guess was a long chain of requests to the throttled etcd. `SlowEtcdTest` refutes that: with 120 ms for each, a new leader costs 3.8 of them and a new primary 2.3.
That etcd needs about 0.4 cores and runs a sixth of the time, so it was probably saturated; this was not traced.

At its full size on an idle machine, the workload [fails reads in each of three runs](repair-order.md#real-processes-still-fail-reads).

## What is left

`Rebalancer`, `LoadBalancer`, `LogBalancer`, the policies for partitions, warm replicas and hot stripes, and `shard_failback` still plan by themselves. `Rebalancer` is next: its moves need only a third kind in the account.
Its limit of 16 moves is still for the whole cluster. A move is still recorded in three ways, and no account knows a server's disk.
