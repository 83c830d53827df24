# Independent tests of 0.2.0 and of the fixes of 0.2.1

Models that had written none of the code read it, and tried to break it as separate processes. Each find has a file `bug-*.md`.
This file has what they found right, and the leads that nobody has followed.

## Results

| Part | Finds | Found right |
|---|---|---|
| Core of 0.2.0 | 8 | 363,871 pages of leased exports and mounts equal stock recovery, after 28 promotions, 179 splits, 157 merges and 192 faults. No violation in 488,562 recorded answers under eight partial partitions |
| Clients and connectors of 0.2.0 | 9 | 223,400 appends and 2.43 million pages of the asynchronous client under about 200 faults; 32,303 synchronous commits; 10,046 reads of a mount; 19 unusual sources |
| Operator's tools of 0.2.0 | 16 | 620 exports under ten concurrent operators and 46 faults; 11 recoveries under load; 1,550 API requests |
| Fixes of repair and quarantine | 7, none in repair | About 45 removed objects gave no wrong export, also after both upgrades |
| Fixes of the source's history, connectors and stale peers | 13 | 28 valid sources with promotions |
| Fixes of durability, recovery, leases and mounts | 8 | Random recoveries with splits and merges; concurrent writes to a mount that was killed |
| Fixes of the log and of copies | 4 | Restarts with 2,000 databases; random copies, splits and merges against a model |
| Fixes of read admission, and protocol 4 | 8 | 85 tests of 0.2.0 with its own client and commands against new servers |
| Fixes of dependencies' outages, the scrub and the clients | 7 | 18 tests of the released clients |

About a third of the finds in fixes were regressions, and most of the rest were siblings that the fix had missed. Every group of
fixes but repair had some, so the fixes of those finds, most of which have had no second test, probably have some too.

## Leads

All are from reading, unless marked as seen.

**Could lose data or answer wrongly**

- A read skips pending evidence while a layer is damaged.
- In a relation segment that the source has lost, only the first page is refused; later ones read as zeros.
- A directory backup without WAL that spans a checkpoint gets no check of `pg_xact`. A standby source can send WAL that it never replays.
- Seen: a tar backup of a server with an in-place tablespace imports and restores without that table, and exits 0.
- Two running log servers that are cut off and marked lost could still confirm a deleted database's name. One attempt got a refusal.
- A block-level snapshot of a local cluster keeps its ports.
- After a failed sync of an overlay's bitmap, the next mount takes the cached bits as durable.
- A copy of the object store whose cluster backup is missing or damaged passes the check for an outdated copy.
- The Python chunker lacks the C++ reader's timeline check where the WAL ends at a page boundary before a former timeline's page.
- `scrub` misses a shard that leaves and returns within one pass, or that its primary has not attached.

**Could hang**

- Seen: an active controller that reaches etcd, but no log server or no shard server, keeps its term.
- Seen: a shard server on an outdated copy of the store passes `node wait`, takes shards and fails their reads.
- A shard server's disk that blocks without errors is not detected, nor is a store that refuses one server's writes.
- A prefetch of over 20 s loses its source replica. The hour before a block counts as lost starts again at each restart.
- The fix of a catch-up at a stalled log follower is shown only in the simulator; no run on real processes is known to have hit the stall.
- Reading ahead to a backup's end has no deadline on a lagging standby. Near a standby's end, final errors are retried.
- A remount is refused during an outage of the store or the controllers, although its lease is valid.
- A probe behind a large append on a slow link can close the shared connection.

**Other**

- An import stores `ldapbindpasswd`, and drops any file whose name contains `pgpass`. Seen: a server log of 369 MB took an import to 1,113 MiB.
- A late `lease`, migration or hand-over is not ordered with later commands.
- Seen: one large `sdk::Writer::append` outlasts `retry_timeout` while it progresses.
- Seen: with transaction IDs near 2^32, `restore --time` reads 262,000 status pages.
- Seen: `check_cluster` reports a false placement violation after log servers have changed addresses, because it dials the voters' stored addresses.
- Seen: with a read-only store all nodes are ready. No alert uses the archive's lag or failed backups, and `PagestoreReadsFailing` may miss timeouts.
- Seen: `FailoverTest.WarmReplicaHasHotPagesOfPausedPrimary` fails for about 4% of random sequences, so any commit can make it fail. It failed
  for none of 130 without the pause of 1 s after an empty round in `cache_warmer.cc`.

Not tested: the units under systemd, the replacement of an etcd member, and the expiry of a token during `wal follow` or a mount.
