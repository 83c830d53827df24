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

## Not built

A read of a shard with one replica waits for the restart, whatever else is improved. Only a second replica that has caught up
before the stop avoids that. Adding one for each active shard on SIGTERM would leave the restarted server empty and the last
server of a rolling restart with most of the load, until the rebalancer has moved them back 16 at a time. `node drain` has that effect today.
