# Independent tests of 0.2.0 and of the fixes of 0.2.1

Models that had written none of the code read it, and tried to break it as separate processes. Each find has a file `bugs/bug-*.md`.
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
| Core of b6144f4 | 11 | No wrong answer in 2.05 million, under 336 faults and commands. 149,325 answers of sparse histories equal a twin database's |
| Clients and connectors of b6144f4 | 8 | 10,271 synchronous commits under 110 faults; 221 restores across truncations and wraparounds |
| Operator's tools of b6144f4 | 9 | 582,744 pages across 58 upgrade steps and 159 recoveries |
| Fixes of deferred backup checks, clocks and drains | 4 | 19 commands of 0.2.0 against protocol 5; restores at 23 record boundaries across changes of tablespaces |
| Fixes of workers' markers and copies of pointers | 6 | 93 recoveries amid splits, merges, pauses and repairs |
| Fixes of FSM evidence and of log servers' restarts | 5 | No false quarantine on real WAL; about 50 restores |
| Relays, failbacks, and the fixes of the previous three rows | 6 | Splits, merges, audits and drains with all links between shard servers cut |
| Fixes of memory, planned stops and cut-off replicas | 2 | 1.45 million reads; 19 kinds of tar backup |
| Core of da3cc13 | 3 | No wrong answer in 5.69 million, under 369 faults, 429 splits, 365 merges and 21 promotions |
| Clients and connectors of da3cc13 | 4 | 38 exports under 135 faults and commands; 19,372 synchronous commits under about 90 faults |
| Operator's tools of da3cc13 | 5 | 157 restores and mounts across 83 recoveries and 18 upgrade steps |
| Fixes of cut-off primaries, FSM evidence and import checks | 5 | 15 cut-offs; 15 FSM cases |
| Fixes of absent disks, later leases and barriers | 2 | Recoveries of both earlier releases' data; 80 concurrent leases across two recoveries |
| Fixes of missing tablespaces, `verify` and relays | 3 | 16 random workloads during a backup; exports at 53 LSNs |
| Fixes of failbacks, returning load and pointer copies | 5 | Returns to a paused or cut-off server fail no read |
| Fixes of slow leases, forced recoveries and slots | 6 | 480 concurrent commands across 16 recoveries |
| Fixes of damage at a secondary, and of upload probes | 4 | 17 cases of damage and refused uploads |
| Fixes of the finds in the previous six rows | 7 | 51 forced recoveries; 45 histories with promotions and rewinds, through four writers |
| The controller's scrub | 3 | No page lost under six kinds of fault or move |
| Fixes of the finds in the previous two rows | 3 | 18 promotions; 64 of 66 flipped timeline bits refused |

About a third of the finds in fixes were regressions, and most of the rest were siblings that the fix had missed. Every group of
fixes but repair had some, and so did each later round of fixes. More bugs probably remain.

## Leads

All are from reading, unless marked as seen.

**Could lose data or answer wrongly**

- Closed by the [read-back](read-back.md), which depends on no finding: a sealed parent's finding could be missed if it retired in the same retention round, and a second damage of one object started no further scrub of its siblings.
- With `timeline`, Python's chunker may yield nothing for an older timeline's segment.
- Followers keep no unflushed tail, and a long tail whose shard cannot flush depends on the archive alone. Its objects now pass a [read-back](read-back.md) first.

**Could hang**

- Seen on an overloaded machine: four concurrent faults took a server of 128 MiB to 1.4 times its budget, and three reads failed. A crash loop or CPU throttling caused reads of 6 s.
- Seen: a rebalancing move to a server without the object store blocked `node drain` for over 60 s.
- Seen: in an outage of the store, a compaction keeps its inputs and its output in the cache. With 196 MiB of layers in a cache of 256 MiB, reads then failed.
- The second wait of a migration does not watch for a stalled successor, and neither checks whether that is cut off from the log.
- Seen: with every layer damaged, a read can fail with `corruption` after 0.5 s although the repairs succeed.
- Seen on an overloaded machine: retention did not advance in three runs of the promise check, and reads failed during 30 to 40 s of catch-up.
- Seen: without controllers, a Python read below the retention LSN takes 7.5 s to fail. After an upgrade from 0.2.0 during an outage of S3, cached layers were not served.
- A log leader with a slow disk, and a joining member without etcd or peers, are never replaced. A failover never uses a draining server.
- A migration waits 10 minutes for a target that turns out degraded. Shards that only FSM reads need never fail back.
- Seen: saturated shards log `retention failed: cannot resolve key` for FSM pages. Under constant splits, a scrub took 25 s instead of 1 to 4.
- Seen once each: a drain did not end while a barrier file was unrepairable; a shard server with expired credentials stayed up.
- A controller that reaches just one server of each role keeps its term.
- A prefetch of over 20 s loses its source replica. Four stalled replays can hold all permits for FSM replays.
- Waiting appends of a log without a majority may cause refusals for the worker's other logs.
- A lookup of spilled barriers reads on the event loop, also from a stalled disk.
- If etcd fails just after a log leader's appointment, appends may stop for the whole outage. A failover that is prepared just before an outage may commit after it, although obsolete.
- The fix of a catch-up at a stalled log follower is shown only in the simulator; no run on real processes is known to have hit the stall.

**Other**

- Failed backups have no alert. `PagestoreReadsFailing` misses timeouts of whole requests, and `PagestoreSeveralLogServersDown` a server that is marked lost.
- `scrub` reports no finding if it cannot replace an outdated backup.
- Seen: a plain backup with a manifest that spans `CREATE TABLESPACE ... LOCATION` is refused, because its link names the live directory.
- `wal append` takes the identity from the first file, so it refuses an archive that still has an earlier cluster's segments.
- A late hand-over is not ordered with later commands. `shard migrate --to` accepts a target that is only a warm replica.
- Seen: `check_cluster` reports a false placement violation after log servers have changed addresses, because it dials the voters' stored addresses.
- Seen: `OverloadTest`'s bound on the p99 depends on the simulator's schedule; one more disk call at a start failed two cases.
- `node wait` may return before the controller has noticed a replaced disk.
- For an import of 0.2.0 or earlier without a manifest, `consistent_lsn` can stay null. A copy of a local cluster that 0.2.0 saved last is not recognized as one. Both were seen.
- A scrub compares counts of damaged layers, so it can miss a pending repair if one replaces another. A repair that keeps failing transiently fails every pass.
- The address-space cap of `tests/security/test_limits.py` does not limit the premapped heap of a server.

Two earlier leads are documented contracts: `fork()` with an open C++ writer, and the libraries' refusal of a recycled tail.

Not tested: relations above 1 GB in a backup that spans a `FILE_COPY`, the units under systemd, and a mount by another user than root.
