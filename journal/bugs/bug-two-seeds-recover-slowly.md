# Two simulated clusters do not settle in time after their faults

Found by seeds 7,000,000 to 7,019,999 at commit 4688ec2c, with the overloads' small chain step restored. The other 19,998 passed. Neither run reports a wrong or lost answer.
Log statements that leave the traces' hashes unchanged showed the causes. The first seed's are fixed, and the second's is **open.**

## Seed 7005963: a rejoin is aborted forever

60 s after the last fault, the check of the placement found a staged shard. A rejoin was aborted every 4.3 s with `the new replicas have not caught up in 0 s`. The guess had been a slow catch-up, but that took 30 ms.

| Cause | Fix | Test in `PartitionTest` |
|---|---|---|
| The controller waits for a warm cache until `warm_up_timeout`. The seed's was above its `catch_up_timeout`, so a replica that had caught up was abandoned for being cold. The defaults, 20 s and 10 minutes, do not have that effect | The wait for a warm cache ends after half of `catch_up_timeout` at the latest | `ColdReplicaThatHasCaughtUpTakesOverBeforeTheCatchUpTimeout` |
| The retry delay of a rejoin started with the attempt, so a long attempt was repeated at once, and the delay never grew. That also holds under the defaults | It starts at the end of the attempt | `RetryDelayOfRejoinStartsAtItsAbort` |

**Cost.** After a rejoin, [that shard's](bug-rejoin-postpones-other-shards.md) next one waits for an eighth of the time for which its partitions have been cold.

## Seed 7011363: a backlog takes all hedges

Reading every key after the overload succeeds, but takes 5.58 s against a limit of 5. One current VM page waited 3.4 s for its key's lock, while reads of old LSNs from the overload, up to 9 s old, still ran.
[A hedge](bug-slow-reads-after-overload-with-branch.md#fix) should end such a wait, but each waiter asks for one only every 200 ms, and the new read competes with the whole backlog. Its requests met
either the worker's limit of 64 hedges or a backlog of 20 ms on the event loop.

No fix was attempted. Reserving hedges for reads that have not waited in their client is the next thing to try. The storage engine does not know that property of a read, and the limit on the loop's backlog would remain.

**Test.** `ChainBudgetTest.NewReadIsHedgedBesideABacklogOfSlowHedges` is the expected failure. It covers the limit of 64 only.
