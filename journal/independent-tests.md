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
| Core of ae51d2c | 10 | No wrong answer in 2.52 million, under 418 faults and commands. 158,875 pages equal stock recovery after 15 promotions |
| Clients and connectors of ae51d2c | 7 | 136 restores under random DDL; 25 after 40 promotions; 17,909 synchronous commits under 46 faults; expiring tokens |
| Operator's tools of ae51d2c | 16, one shared with the core | 557 exports across 35 upgrades and 113 recoveries; 44 interrupted splits and merges; rotation of keys, the CA and etcd members |
| Fixes of imports, secrets and mounts | 5 | Overlays of 0.2.0 after a kill or a full disk at each step of their conversion; 556 commits across 12 kills |
| Fixes of quarantine and evidence | 7 | No false alarm in 16 random workloads; 72,343 answers under 56 faults |
| Fixes of store markers, bindings and degraded servers | 7, one shared with the previous row | Recoveries, a move of the store, and the upgrade |
| Fixes of barriers, full log disks and controllers | 2 | 683,000 pages and sizes across 6 million barriers; 79 restarts with full disks |
| Fixes of the archive and of recoveries | 8 | 32,000 closed shards flush within the memory budget |
| Fixes of long outages and full links | 4 | Pages after outages of etcd with splits, kills and collection |
| Fixes of the finds in markers, imports and quarantine | 3 | 18 kinds of valid images; 49 dropped replies of etcd under load |

About a third of the finds in fixes were regressions, and most of the rest were siblings that the fix had missed. Every group of
fixes but repair had some, so the fixes of those finds, most of which have had no second test, probably have some too.

## Leads

All are from reading, unless marked as seen.

**Could lose data or answer wrongly**

- Two running log servers that are cut off and marked lost could still confirm a deleted database's name. Two attempts did not reproduce it.
- A shard that closed while idle can serve an old LSN before it ingests evidence that was appended meanwhile.
- Pending evidence at or below the retention LSN is discarded, although a database copy of that version can still be read.
- A manifest's rebuild from the log may lose an audit's findings. A rolled-back leader may report a tail as empty.
- Damage that a compaction has bypassed unnoticed returns after a recovery. An accepted outdated backup drops later leases.
- An open shard's unflushed tail above 1 MiB is only in its memory and the archive until its flush. A restarted leader can trim before the shards have reported.
- `release-lease` leaves the overlay's `lease` file, so a mount in an outage can start without a lease.
- A command's lease of 20 s expires in a longer outage of the controllers. `audit` skips a window whose first LSN retention has passed.
- A cluster that is reverted to a snapshot of its directories repeats database IDs under the same UUID. A running mount notices that, but a library client may not.
- After a recovery, the log may be released before a repeated repair has used it.
- A follower that the service restarts gets a new start time, so it may fence its successor.

**Could hang**

- Seen: saturated shards log `retention failed: cannot resolve key` for FSM pages. Under constant splits, a scrub took 25 s instead of 1 to 4.
- Seen once each: a drain did not end while a barrier file was unrepairable; a shard server with expired credentials stayed up.
- A controller that reaches just one server of each role keeps its term.
- A prefetch of over 20 s loses its source replica. Four stalled replays can hold all permits for FSM replays.
- Waiting appends of a log without a majority may cause refusals for the worker's other logs.
- A lookup of spilled barriers reads on the event loop, also from a stalled disk.
- The fix of a catch-up at a stalled log follower is shown only in the simulator; no run on real processes is known to have hit the stall.
- `fork()` with an open C++ writer, which has a thread.

**Other**

- Seen once: `wal append` of a standby's `pg_wal` failed because a listed history file had disappeared.
- The libraries may refuse the recycled tail of a standby's segment, and may give `timeout` for a quarantined page at an insert LSN.
- A late hand-over is not ordered with later commands. `shard migrate --to` accepts a target that is only a warm replica.
- Seen: `check_cluster` reports a false placement violation after log servers have changed addresses, because it dials the voters' stored addresses.
- Seen: with a read-only store all nodes are ready. No alert uses the archive's lag or failed backups, and `PagestoreReadsFailing` may miss timeouts.
- Seen: `OverloadTest`'s bound on the p99 depends on the simulator's schedule; one more disk call at a start failed two cases.
- The address-space cap of `tests/security/test_limits.py` does not limit the premapped heap of a server.

Not tested: the units under systemd, and a mount by another user than root.
