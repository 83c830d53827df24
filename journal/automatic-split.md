# Automatic splits and rebalancing

## Problem

Shards split and moved only on an operator's command. The controller had to split the right shard
within 30 s of its becoming hot, without oscillation, and without reacting to the main job (8,000
reads/s and 45 MB/s on its hot shard) or to the import of a few GB, because scripts name shard IDs.

## Decisions

Only the chosen design was built; the alternatives were rejected by the arithmetic given here.

- **Load is a fraction of a worker.** Separate thresholds for reads and bytes would miss a shard at
  90% of both. The main job's hot shard has 8,000 / 60,000 + 45 / 200 = 0.36, and the threshold is 0.5.
- **A bulk load waits eight times as long.** No threshold separates it: an import runs at the log's
  full speed, so 4 GB into one shard is a load of 1 for 20 s. A minimum volume of 16 GB would delay
  the split of a real write hot spot at 120 MB/s for over two minutes. What distinguishes an import
  is that nobody reads.
- **A split must have a better target.** Otherwise a cluster that is saturated everywhere splits
  every shard again and again, and gains nothing.
- **Counts and load have separate mechanisms that touch different shards.** One cost function for
  both would move a busy shard back as soon as its load fell. The rebalancer runs only after a change
  of servers and moves only shards below 0.02; the load balancer acts only above 0.5 and 0.8.
- **A rebalancing is not postponed by later changes.** The first version waited for two minutes
  without any change of health, which a fleet of 1,000 servers may never have. This was changed
  before it ran.
- **A hot stripe is examined twice, 2 s apart.** The sample covers about 4,000 reads, and a
  sequential scan is also on one stripe for that long.
- **Clients poll the route.** They fetched it only after an error, so they would never have used a
  read replica. A hint in each reply would have changed the read path for a rare event.

## Results

The simulator has 4 shard servers and a worker capacity of 500 reads/s. A hot spot of 0.8 lies in the
lowest quarter of one shard's range, and moves twice (`load_balancer_test.cc`).

| Hot shard | Until the cutover | Busiest server before | After | Further splits or moves in 40 s |
|---|---|---|---|---|
| 2 | 16.1 s | 0.80 | 0.41 | 0 |
| 4 | 15.6 s | 0.80 | 0.40 | 0 |
| 1 | 15.7 s | 0.80 | 0.41 | 0 |

On real processes, with a capacity of 1,000 reads/s and a delay of 6 s, the hot spot moves from one
database to another (`tests/cluster/test_automatic_split.py`). In two runs on a loaded machine the
four splits took 7.0 to 8.0 s, and the busiest server's share of the reads fell from 0.85-0.91 to
0.47-0.51.

With the default delay of 15 s (`PAGESTORE_HOT_SHARD_DELAY=15`), one run took 16.8 s and 16.7 s. The
share fell from 0.85 to 0.45 and from 0.91 to 0.57, and no other operation followed. An attempt with the
default capacity and 48,000 reads/s did not finish in 150 s on a machine with a load average of 150.

`tests/cluster/test_rebalancing.py` covers the rest on real processes, with a rebalancing delay of 1 s:

| Event | Until | Time |
|---|---|---|
| Two servers join two others that have 98 shards | 25, 25, 24 and 24 shards | 5.1 s |
| One is killed | 32, 33 and 33 | 5.0 s |
| It returns | 24, 25, 25 and 24 | 4.0 s |
| Log servers join in two new zones | The log has a member in each zone | 1.7 s |
| Retention passes a cutover | The parent has retired, and its manifests are deleted | 1.8 s |

That test found that a rebalancing moved only one member of each log, so that a log with three members
in one zone kept two there until the next change of servers. The pass is now repeated.

The main job at a tenth of its rates, with a tenth of the capacities and one worker on each of four
servers, ran for 50 s without an automatic operation. The bulk load rule has a unit test only.

**A bug that a test found.** The number of read replicas came from one sample of one second, and only
grew. When the background audit was added, its bursts of 100 to 200 reads gave the test's shard a
fourth replica. The number now comes from the lowest of three samples.

## The fleet's calls to etcd

Creating and preloading 3,000 databases cost etcd 28 CPU seconds, and their first flushes about as
much again. An idle etcd uses 0.06 cores for 22 requests a second, which suggests that the cost is in
the requests, so three changes remove requests:

| Operation | Before | After |
|---|---|---|
| A log replica joins | Lists all servers, and reads the database | Reads the database |
| A shard of a new database attaches | Lists the database's pointers | Nothing |
| A publication | Two reads and a transaction | The transaction |

The second and third were measured only together, and together with `GOMAXPROCS=4` for etcd, at load
averages of 55 to 65: etcd used 17 s instead of 28 s up to the end of the load, and the preload took
9.7 s instead of 16.2 s. The first was not measured by itself; it matters with many servers.

In the full run a server with 24,085 shards took 25 s to attach them, 1 ms each, because only 8 reads
were in flight and each returned all 8 pointers of a database. With 128 in flight, and a single key
where a worker has one shard, 4,817 shards took 0.42 s instead of 1.9 s; the load average was 20
instead of 60, so part of that gain is the machine's. The full run was not repeated.

In one early run two shard servers stopped answering pings and `/metrics` during the preload, and the
controller moved their shards without a failed read. The cause was not captured. It has not recurred
since the fix of a deadlock in the allocator (9bdc2ae).

Wrong measurement: the first version of `bench/fleet.py` summed the CPU time of live threads, and
reported negative cores when io_uring's workers exited. The full run's 3.0 cores come from that
version and may be too low.
