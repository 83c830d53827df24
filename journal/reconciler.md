# One reconciler for placement

## Problem

Load returned to a server only if the controller had seen the right event. `DisplacedShards` was filled by two callbacks, for a change of health and for a drain, and lived in memory. So load stayed off
[a server that had been degraded or cut off](bugs/bug-load-stays-off-recovered-server.md), and off [any server after a takeover or a split](bugs/bug-load-stays-off-restarted-server.md). Health meant liveness:
a log leader whose disk wrote 2 MB/s kept its logs, and so did [a shard server that could send no page](bugs/bug-shard-server-cannot-send-pages.md). Placement ignored what a warm replica's worker would inherit.

## Design

`ServerMonitor` has one row for each worker: liveness, degradation, links to the log, journal lag and load. `Reconciler` samples that table and the routes, and no event calls it. Failovers remain in `RepairQueue`, the former
`Reconciler`, which events do wake, because a period would add to each outage. `LoadBalancer`, the drains and the failback already were periodic, and keep their own loops.

### Which shards return

| Option | Verdict |
|---|---|
| Record more events in memory | Leaves takeovers and splits, and the next kind of fault. Not built |
| No state: always even out the read loads | Undoes an operator's migrations, moves shards in a healthy cluster, and does not choose the shards that the server has cached. Three existing tests forbid it. Not built |
| **Store the former primary's name in the shard's record** | Chosen. The transaction of the failover writes it, so it costs no request. Children and merged shards inherit it |

Only a fault sets the name and a return clears it, so a shard moves at most once for each fault, and never in a healthy cluster. A shard that is idle at the server's return still goes back when its reads start.
A server can look healthy only because it has no load, so each relapse doubles its delay.

### Slow disks

A log worker reports the age of its oldest unsynced record. It compares two tickets at each ping, so appends do no more work. A leader is replaced if that age has been 0.5 s or more for 0.5 s, while a majority of the log has stayed
within 0.25 s for 1.8 s. The members write the same bytes, so a common overload or a common stall moves nothing. The 1.8 s are the detection time plus the longest ping period.

| Rejected option, not built | Why |
|---|---|
| Lower `disk_stall_timeout` | The disk makes progress, and an absolute limit takes all servers of a slow machine down |
| The leader asks for a successor | It knows its followers' lag only for its own log, and the rotation does not choose the target |

On real processes, with the leader's disk at 2 MB/s under 15 MB/s, the longest commit took 1.1 s in one run. That shows no gain: without the rule it took 0.25 to 1.3 s in four runs, because on that machine
the slow server also missed its pings, and lost its logs as a suspect. The same happened in the run with the rule, which logged no move. Only the simulator's tests exercise it.

The first test of uniformly slow disks failed with 137 elections. That is [an older bug](bugs/bug-slow-disks-rotate-leaders.md), which is open.

### Large packets

The controller asks each shard server for 16 KiB once a second, and at most 50 times a second in all. Three timeouts in a row, while pings are prompt and another server's reply arrives, make the server degraded until a reply arrives.
Reports from clients were rejected: one client with a broken link could then move other tenants' shards. A path that loses large packets only to clients, and neither to the controller nor to the object store, is still not detected.

### Capacity for a failover

A worker's committed load is its own plus the reads of the primaries whose first secondary it has. The sum covers all of them, as after the loss of a zone. New replicas, splits and migrations choose by that load.
After 15 s above 1, a warm replica moves to a worker that ends below 0.8; the gap prevents a second move. If no worker has that room, nothing moves and nothing is refused.
The effect on a failover at peak was not measured.

One run of `main.toml` at a tenth of its scale, on a machine with a load average of 40, logged no automatic move.

## Loss of a zone

`FleetTest.DISABLED_ShardsOfLostZoneArePlacedAtFullScale` has the real controller and mock servers; [earlier-figures.md](earlier-figures.md#measured-control-plane) has the result. Nothing was changed for it.
The time is the failover delay of 2 s plus the transactions in sequence, so etcd's latency decides it. The simulator counts no CPU time, of which the phase took 2.9 s. Real processes were not measured again.

## Lag of retention

[Independent checks](promise-check.md) saw retention lag after migrations and during merges. The simulator reproduces it with a window of 1 s, four shards and an object store of 30 to 100 ms. Each figure is one run of 90 s.

| Operations without a pause | Longest time without an advance | With the collection of objects beside the rounds |
|---|---|---|
| None | 10.2 s | 15.0 s |
| Migrations | 14.3 s | 17.4 s |
| Splits and merges | 41.6 s | 47.2 s |

One advance takes about 8.6 s with no operation at all, and a migration adds up to 6 s. That is enough for the 22 s that a new database's first advance took once on a loaded machine, although that run cannot be traced any more.
Merges are confirmed as a cause. By the code, a round does nothing while a merged shard is being built, and that shard must then prepare the target itself before the next merge starts.

The first guess was that the collection at the end of each round delays the next. Running it beside the rounds made every case slower, and was rejected (commit 3b928f29). The remaining suspect, which was not traced, is the sequence of flushes,
a read-back, a publication and a backup in each advance. No fix was built. The lag only keeps history longer.

`RetentionLagTest` has the expected failure. With splits and merges of one shard, its retention did not advance at all in 90 s, and without them at least every 12.8 s. [A later trace](bugs/bug-consecutive-merges-stop-retention.md) found the causes.

## Not done

The failure detectors inside a shard worker (streams, peers, relays, dependencies) still have separate tables, so [removed log servers](bugs/bug-relay-tries-removed-log-servers.md) can still delay a relay.

## Independent test

By a model that did not write the code. Two new tests of `RebalancerTest` pass: repeated degradations give return delays of 10, 20 and 40 s, and a server that repeatedly pauses for 5 s gets no shard back until that ends.
A pause of 1 s of a server without shards raised no suspicion, so it does not restart the delay. 27 existing tests of placement, drains and failback pass on real processes.

[The failure of seed 511](bugs/bug-slow-reads-after-overload-with-branch.md#cause-of-seed-511) is in the read path. The timeouts that [rotate leaders on slow disks](bugs/bug-slow-disks-rotate-leaders.md) are in `peer_link.cc`,
which is unchanged since 54e35782; the test was not run at that commit.

Not tested: the return from a degraded successor that has some layers, the backoff after a peer's misses, the large-packet probe under random loss, and the memory of 30,000 encoded routes.
