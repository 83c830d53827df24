# Repairing the databases that are in use first

## Problem

On 80 separate machines with 30,000 databases, the loss of one zone for 55 s failed 3.6 million reads and 622 of 3,000 writers, although every log had two replicas left.
In the first 30 s the controller changed 13,377 primaries and appointed 2,226 leaders; the active databases needed about 7,800 and 1,000. It was repairing idle databases:

1. The urgent queue was ordered by database ID, and the active databases were the newest.
2. A replay, a flush or an election counted as use, so idle databases entered that queue at about 150 a second, with lower IDs.
3. Each change of a server's health, also to "up", queued all of its databases again. The outage had 47 false suspicions.

The earlier tests lost only idle databases, with a fast etcd and no false suspicions.

## Reproduction

`FleetFailoverTest` runs the production controller in the simulator with 81 mock servers. The active databases have the highest IDs, 150 idle ones a second report ingest,
and every 0.7 s a healthy server pauses for 0.5 s. Times are virtual, until the last active database has a route without a lost server; replays are not included.
Each cell has the time until the last leader; until the last shard; the etcd transactions; and the idle databases that were repaired meanwhile.

| | Zone; 6,000 databases, 600 active; etcd at 240 ms | One shard server of those | Zone; 33,000 and 3,000; 120 ms | The same at 20 ms |
|---|---|---|---|---|
| Release 0.4.0 | 25.1 s; 25.1 s; 104; 5,227 | -; 11.1 s; 40; 847 | 185 of 2,897 unrepaired after 55 s; 456; 12,293 | 1.5 s; 5.5 s; 260; 6,906 |
| The three rules below | 1.1 s; 4.0 s; 16; 23 | -; 2.9 s; 7; 0 | 1.7 s; 6.1 s; 49; 23 | 0.5 s; 2.9 s; 132; 347 |
| Also the deferral, the zone's delay and the adaptive timeout | 1.1 s; 3.0 s; 11; 0 | -; 3.0 s; 9; 0 | 1.8 s; 5.1 s; 40; 0 | 0.6 s; 1.9 s; 46; 0 |

The last row's changes were measured together. Its gain of 1 s is the zone's delay, and the absence of idle repairs is the deferral. Transactions include the term's renewals.
The first two rows had a longer idle phase before the fault, so their random pauses differ from the last row's.

## The three rules

- Each class is a FIFO queue, and so are the routes for a worker and the attachments on it. A failed repair keeps its class.
- "Up" queues only the databases whose repair had to wait. A suspicion queues those with their leader, a second replica or a busy log on that server, and "failed" those with a leader or a shard there.
- Only a read, a higher commit LSN or a client's request is use (`ActivityTracker`).

The second rule can miss a repair. Reading the rules found two such cases: a secondary that returns while its primary is still down, and a shard server whose partition from a log
depends on which members are up. The first now counts as a repair that waits, and a log server's change queues the shard servers that report unreachable logs.

## Idle databases wait

With the rules alone, 27,000 idle databases still move during the outage: 290 transactions, an etcd read for each attachment, and as many elections, on servers that have just got half as much load again.
After the zone's return the rebalancer moves them back. Now an idle database keeps its route until it is used, or for 60 s, and then 200 are repaired each second (`DeferredRepairs`).
This replaces the deferral of routes, which had only postponed their delivery.

| Choice | Reason |
|---|---|
| Only while the servers that are down have over 512 databases | Fewer take at most six transactions, and a small cluster then behaves as before |
| A call of the controller to a server that is down ends the deferral | Splits, deletions, branches and measurements of idle databases would otherwise wait for a minute. One check in `TermContext::call_worker` covers them, where a list of request types would miss later ones |
| That call is no use of the database | Retention and other background work make such calls too |
| The planned stop of a log server defers nothing, and a server's return ends the deferral without a rate limit | A restarted replica counts in no majority until its log has a leader, so the next restart would stop those logs |

The cost is one etcd transaction in the first call of an idle database during an outage.

**Rejected: failover as one write** to a table of live servers, from which every route is computed. Epochs, writer terms and publications all compare one database's record, so it needs a new model and proof.
It would also undo each false suspicion by moving 1,100 leaders back. The limit of the present design is 94 databases for each transaction; reconsider it above about 10,000 active databases.

## Less work for the controller

- A ping names the last sample of shard activity, and the worker sends only a newer one. By calculation, an active database of 8 shards costs 13 rows a second instead of 45. The 5 rows of its log remain, because they also carry the requests for a new leader.
  Summing a database's shard rows was not built: usage, retention, failback and the status page read them.
- Each leader of 4 MB/s was probed 100 times a second, which is 6,000 probes at the target. Beyond four leaders, a log now needs 32 MB/s. A plain threshold of 30 MB/s would have slowed the failover of small clusters for no gain.
- Every worker used etcd's first member, which took 1.6 cores while the others took 0.2. Each worker now shuffles the members. With only a random start, a rolling restart of etcd would gather all workers on one member again.
  Reading the term in the same request as the value was not built, because it changes the order of checks on which the detection of a restored etcd depends.

## Servers that are only busy

A server got five times the suspicion timeout for 10 s, but only after one false suspicion. Its timeout is now 0.1 s plus three times its longest round trip of the last 10 to 20 s, within the same bounds.
In `FleetTest.BusyServerIsNotSuspectedAndRegainsTheShortTimeout`, stalls that grow from 0.19 to 1.2 s cause no suspicion. A first stall above 0.3 s without any earlier delay still causes one.
A real failure of a server that has been slow takes up to 1.5 s to detect.

## Optional moves

The policies saw a nominal load of 0.13 where the loops were 87% busy, and added warm replicas and migrations at the peak. Pings now carry the measured busy time of each loop, and `MoveAdmission` holds those moves above 70%.

- It takes the mean of a server's workers. One saturated worker is the usual reason for a split or a warm replica, and must not prevent it.
- A move that relieves its source checks only its target. The first version held every rebalancing and return while the servers averaged over 70%. A busy cluster could then never use
  a new or restarted server, because the moves for load see only nominal loads.
- A warm replica's target is chosen later, so the mean of all shard servers stands for it.
- Failovers ignore utilization. A report is a second old, so thousands of shards would all choose the few servers below the limit.

The simulator reports a utilization of 0, so only `FleetTest` covers this, with mocks. Its gain on real processes was not measured by itself.

A burst of 2 s can span three samples of 1 s, and then split its shard after it had ended: `PartitionTest.ShortBurstsSplitNothing` failed in 1 of 12 traces of the simulator, and in 4 of 12 with other changes.
A split for load now measures the shard for 0.1 s more, and waits for 3 s if less than a quarter of the load remains. The test then passed in 36 of 36 traces.

## Real processes still fail reads

`fleet-zone-loss.toml --duration 55` ran three times at 5b567c86, at its full size, on an idle VM with 32 EPYC vCPUs. The zone is paused from second 3.4 until after the end, so its return was not measured. Release 0.4.0 was not run.
The targets were no failed call, and none above 5 s. **Both are missed in every run.** No read was wrong, and the log had 12.8 MB/s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Failed reads | 72 | 156 | 63 |
| Read p99; longest, s | 17.8; 22.9 | 14.9; 22.7 | 19.1; 22.7 |
| Commit p99; longest, s | 5.5; 7.7 | 6.0; 7.9 | 5.6; 7.7 |
| Longest read from second 30 on, ms | 79 | 65 | 86 |
| Longest commit from second 15 on, ms | 45 | 46 | 54 |
| Steal, cores | 0.01 | 0.06 | 0.02 |

The longest latency falls by 5 s in each 5 s of the schedule. So the last delayed commits all ended at about second 11, and the last delayed reads at about second 26, within 0.2 s of the same time in all three runs.
The first two errors of each run were kept. All name one of the databases with 16 shards: `timeout: shard_id=12 has replayed up to lsn=0/23E6210, and did not reach lsn=0/23E76B8 in time`. The shard lacked only 5 to 12 KB of log.

The cause was not traced. So regular an end suggests a timeout, such as that of a stream from the paused log server, or a queue of repairs at the throttled etcd's fixed rate.
