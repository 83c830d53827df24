# Restarting a server with thousands of active shards

## Problem

`fleet-restart.toml` at a quarter of its size, on a busy machine: each restart of a shard server raised the commit p99 to 4 s, and 78 reads
failed. Restarts of log servers failed nothing.

1. 1,500 shards subscribed at once. Their cursors read scattered entries from the journals, 390 MB/s over the whole run, ahead of
   appends and pings. The controller then suspected the log servers, and the elections restarted the cursors.
2. The first read of a restarted shard asks the log's leader for the readable range. Its timeout reached the client as final.
3. Each waiting database asks the controller for its route 40 times a second, while the starting server needs the same controller
   for its own routes. I found this by reading, not in the run.

## Changes

- A log worker runs four catch-up reads of its journal at a time. Cached entries and the archive need no permit.
- A replica in its first catch-up answers `kUnavailable` instead of `kTimeout`, so the client waits until its own deadline.
- The interval between route refreshes grows to 250 ms while they bring nothing new.
- On SIGTERM a shard server flushes its longest tails for up to 3 s.

They were measured only together, in one run each:

| | Before | After |
|---|---|---|
| Failed reads | 78 | 0 |
| Commit p99 | 4,030 ms | 311 ms |
| Read p99 of the large and the small databases | 3,998 and 4,030 ms | 573 and 1,507 ms |

## The whole fleet collapsed

With those changes the three fleet workloads ran once each on an idle VM of 32 cores, and all failed: 801,000 to 909,000 failed reads,
and 2,801, 0 and 2,574 failed writers. Its CPUs waited for the host for 34, 11 and 82 s. The log servers read 460 to 740 MB/s for the whole
run, some shards never replayed their first entry, and the generators took 13 cores. I have no profile of these runs; the causes below are
from the code.

The preload took only 50 s, in which the small databases closed with their whole 0.5 MB as a short tail. The load then opened 23,200 shards
within a second, each of which replayed its database's log. Two loads grew with that backlog:

- Each waiting stream asked three log replicas for their commit index every 50 to 150 ms. A worker now starts 250 such rounds a second.
- The `kUnavailable` above made clients repeat reads that had no wait left, 20 times a second for each shard. Such a read now waits 1 s.

Archive reads are now bounded too, and a tail is short only up to 192 KiB, which lies between this workload's idle and small databases.
One run on the busy machine, with all active databases, 3,000 idle ones and an idle timeout of 8 s, then had no failed call and 36 MB/s
of reads on the log servers. I did not run that case before the changes, nor the whole fleet after them.

Half of that fleet, with its seven restarts in 45 s, still failed 80 reads. The first was an FSM size whose lookup at another shard had timed out. With that
error retryable, the next run failed none, at a read p99 of 1.5 to 2.9 s and a commit p99 of 2.3 s; the machine was also less busy.

## Not built

A read of a shard with one replica waits for the restart, whatever else is improved. Only a second replica that has caught up
before the stop avoids that. Adding one for each active shard on SIGTERM would leave the restarted server empty and the last
server of a rolling restart with most of the load, until the rebalancer has moved them back 16 at a time. `node drain` has that effect today.
