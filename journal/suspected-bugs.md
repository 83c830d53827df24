# Suspected bugs

Ways to break a promise that were read in the code or seen once, and that nobody has reproduced. The manual has the [known issues](../docs/known-issues.md).
The rows come from a review of the project's documents at release 0.3.0, by a model. Two tables say what has become of [the losses](outcome-of-known-losses.md) and [the other bugs](outcome-of-known-bugs.md) since.

## Leads to a loss or a wrong answer

| What happens | Evidence | Source |
|---|---|---|
| `export` gave different files before and after an upgrade from 0.3.0. It did not recur in 673 runs against stock recovery. | seen once | [journal/export-across-upgrade.md](export-across-upgrade.md) |
| A long tail whose shard cannot flush has the archive as its only copy, because followers keep no unflushed tail. Damage after its read-back loses acknowledged records that no layer has. | by reading | journal/independent-tests.md (Leads) |
| `node wait` may return before the controller has noticed a replaced disk. An operator who then replaces the next disk leaves a log with one copy. It did not show in 27 and in 15 replacements. | by reading | journal/independent-tests.md (Leads), journal/independent-test-of-core-2.md, journal/independent-test-of-operations-2.md |
| Two servers that were stopped across the activation did not detect a rollback, but their log stopped. | seen once | journal/independent-test-of-core-2.md |
| Beside a stopped log, a rollback within one segment leaves no damage in the journal. A kill between the first checkpoints and `load_routes` then forgets the rollback for logs that the disk lacks. | by reading | journal/independent-test-of-core-2.md |
| A manifest that is rebuilt from an older backup forgets later rebuilds of keys, so a stripe of the newest-version cache from before such a repair could be served. A second reading speaks against it. | by reading | journal/newest-version-cache.md (Independent test) |
| A compute's halves of pages, written back out of order, gave wrong rows in several ways, now fixed. Their model test lacks index pages, pruning, checksums and truncation, which were only read. | by reading | journal/compute-independent-test.md |
| Further fixes of losses or wrong answers have no test: a former controller's collection when a later publication has lost an object, the recovery's check of an S3 listing, a repeated split on a rolled-back etcd, `wal append` fencing a follower in a race, and a scrub during the move of a log leader. | by reading | journal/bugs/bug-former-controller-collects.md, journal/bugs/bug-upload-to-foreign-s3-server.md, journal/promise-check.md (defect 9), journal/bugs/bug-follower-fences-import.md, journal/bugs/bug-scrub-skips-moved-shard.md |
| The model of the commit rule has no change of membership, and no run with both a rollback and damage. That of read leases has no divergent logs, second finding or restart. Clocks of different rates and a finding whose archive object is lost were never tried. | by reading | journal/one-durable-write.md, journal/read-leases.md |
| `pagestore_next` changes neither `RelayRequest` nor `StreamFrame`, and the spool's pieces and a journal frame's directory have no version of their own. A change of their layout could be misread in a rolling upgrade. | by reading | journal/rolling-upgrades.md (Independent test) |
| The chains that background jobs load through the newest-version cache are not compared with the layers by their final value. The cache has had several wrong-page bugs, and a key's rebuild followed by a merge was only read. | by reading | journal/newest-version-cache.md, journal/delta-runs.md |
| A store that is replaced twice within the requests of one marker's advance passes as the cluster's. A directory store may also answer a read-back from the kernel's cache. | by reading | journal/bugs/bug-marker-requests-grow-with-workers.md, journal/read-back.md |
| After an upgrade on a full disk, damage to the former release's last journal frame counts as a torn write until `durable-end` exists. | by reading | journal/bugs/bug-upgraded-journal-on-full-disk.md |
| `metadata recover --lost` accepts a server that is still replaying its journals, whose disk then never counts again. | seen once, without a loss | journal/bugs/bug-recovery-refuses-lost-server.md, journal/independent-test-of-operations-2.md |
| A late hand-over is not ordered with later commands, so it can undo a migration that has reported success. | by reading; not reproduced in 4 rounds | journal/independent-test-of-operations-2.md |
| A copy of the store from long before a deletion can bring back the log of a voter that was down, without a warning, if another voter's disk is lost. | by reading | journal/bugs/bug-recovery-counts-lagging-voter-as-lost.md |
| For an import of 0.2.0 or earlier without a manifest, `consistent_lsn` stayed null, and `audit` ignores its unreadable pages. A copy of a local cluster that 0.2.0 saved last is not recognized as a copy, and may reach its original. | seen once | journal/independent-tests.md (Leads), journal/bugs/bug-audit-fails-without-backup-manifest.md |
| A shard server that is paused or cut off for over a minute during the deletion of a database can upload a layer afterwards, which stays in the object store. | by reading | journal/bugs/bug-late-upload-survives-deletion.md |

## Crashes and memory

| What happens | Evidence | Source |
|---|---|---|
| Reads that queue during a failover in an S3 outage took a starved server to 1.3 times its budget, before the allocator had its settings for small budgets. | seen once; not in 76 later runs, nor in 4 with half the budget and 20 times the FSM reads | journal/bugs/bug-queued-reads-exhaust-memory.md |
| With data larger than memory, four concurrent faults took a shard server of 128 MiB to 1.4 times its budget. | seen once; not in 7 later runs | journal/unexplained-stalls.md |
| Received stream frames are not charged, and the early frames of stalled logs (16 MiB for each replica) have no limit in sum. | by reading | journal/bugs/bug-excess-appends-exceed-memory-budget.md, journal/early-frames.md |

## Hangs and failed calls

| What happens | Evidence | Source |
|---|---|---|
| After all shard servers lost their disks during an outage of the store, one replay stopped for over 5 s and 1,016 reads failed. After an upgrade from 0.2.0 during such an outage, cached layers were not served. | seen once | journal/unreleased-work.md, journal/independent-tests.md |
| In an outage, a long chain of local layers can wait behind chains that need the store, if it is of an FSM key or 64 hedges have stalled. | by reading | journal/bugs/bug-queued-reads-exhaust-memory.md |
| Waiting appends of a log without a majority may cause refusals for the worker's other logs. Stalled clients get the scans of healthy ones refused for 2 s, and all tokens for the whole cluster count as one database. | by reading | journal/independent-tests.md, journal/bugs/bug-unread-replies-exceed-memory-budget.md |
| A lookup of spilled barriers reads on the event loop, so a stalled disk stops the worker. | by reading | journal/independent-tests.md, src/storage/version/spill_file.h |
| A repair that keeps failing transiently fails every `scrub`. That is intended while its cause lasts, since the damage is not repaired; no failure without a cause is known. | by reading | journal/independent-tests.md |
| A layer that an earlier release has repaired keeps its narrowed barrier, which fails reads of FSM pages after the upgrade. Release 0.3.0 has the fix, so this needs a repair by 0.2.1 or earlier, which has not been run. | by reading | journal/bugs/bug-repair-narrows-drop-barrier.md, journal/database-validation.md |
| A rebalancing move to a server without the object store blocked `node drain` for over 60 s. By the code, a migration waits 10 minutes for a degraded target, its second wait ignores a stalled or cut-off successor, and a prefetch of over 20 s loses its source. | seen once | journal/independent-tests.md, journal/bugs/bug-move-during-store-outage.md |
| A failover that is prepared just before an outage may commit after it, although obsolete. | by reading | journal/independent-tests.md |
| A joining log member without etcd or peers is never replaced, and a failover never uses a draining server. A controller that reaches one server of each role keeps its term, and shards that only FSM reads need never fail back. | by reading | journal/independent-tests.md, journal/bugs/bug-controller-without-object-store.md |
| A log leader whose replies are up to 0.9 s late is never replaced. A shard server with expired credentials once stayed up. | by reading | journal/bugs/bug-late-server-is-not-suspected.md, journal/independent-tests.md |
| With log workers at half a core, suspicions and elections fed each other, and 2,936 writers of an active fleet failed. | seen once | journal/unreleased-work.md |
| Without controllers, a Python read below the retention LSN took 7.5 s to fail. | seen once | journal/independent-tests.md |
| A read-back that fails more often than every 4 minutes retains the database's log until that ends. A merge whose catch-up needs over 10 minutes is aborted, and any split cancels one. | by reading | journal/read-back.md, journal/bugs/bug-merge-outlasts-its-command.md |
| A query on a read replica waited for over three minutes under truncations and `VACUUM FULL`, in one of two runs. A deadlock of stock PostgreSQL with `max_standby_streaming_delay = -1` has that symptom. | seen once | journal/compute-replicas.md (Independent test), journal/independent-test-of-connectors-3.md |
| A rewrite of a system catalog fails with `No space left on device` while slots need over 512 KiB of mappings. Residuals that exceed the quota by 4 GiB, as after a large index build, replace the server, which ends every connection. | by reading | docs/compute.md, src/compute/behavior.md |
| **Capacity.** On 48 saturated servers, 6 of 144 writers got no acknowledgement for 30 s. Above a worker's capacity, appends lose a third of their throughput. | seen once | journal/scale-out.md, docs/limits.md |
| FSM reads of a database three times the size of a worker's 128 MiB timed out during moves and restarts. | reproduced; not in 2 runs since the fix of FSM images | journal/unexplained-stalls.md |
| An FSM read took 6.5 s after all shard servers had lost their disks. | seen once; not in 3 later losses | journal/unexplained-stalls.md |
| A rolling upgrade delayed reads by up to 11 s on a loaded machine. | seen once; not in 2 later runs | journal/unexplained-stalls.md |
| Under the main job, a branch took 8.6 s instead of under 1 s. | seen once | docs/performance.md (Branches) |
| Six stalls: a hot shard refused reads for 30 s before any fault; retention stalled and 31,000 reads failed; two first scrubs took 100 s; a log fell to 1 MB/s for 10 s; two shard servers stopped answering; and 5 of 33 hand-overs timed out. | seen once; not in later runs | journal/unexplained-stalls.md |
| One read across a power loss of all log servers took 20.6 s, and a cutover of 268 million pages 1.9 s. A migration stalled in seed 131 of `CorruptionTest`, and one run with the allocator's hooks failed with an unrecorded error. | seen once | journal/unreleased-work.md (Delays), journal/read-leases.md, journal/extent-hooks.md |
| With a small disk cache and little CPU, merges took over two minutes, and a branch timed out after 120 s. Two FSM reads of deep branches timed out after 30 s. | seen once | journal/independent-test-of-core-3.md |
| A new `follower` service appended nothing for 60 s in `test_restarted_follower_finds_a_later_database_of_its_name`, on a machine with 12 runnable threads for each core. Its log was not kept. | seen once; not in 40 runs with varied timing | This row |
| In `test_silent_servers_are_passed_over`, 20 reads beside a paused primary and controller took 2.4 s instead of 0.03 s, on a machine with 4 runnable threads for each core. | seen once; at most 0.41 s in 160 runs, half of them on two busy cores | This row |
| Without a controller, a lookup of a renamed database can fail, and a sealed shard asks no warm replica of its successor. | by reading | journal/independent-test-of-core-3.md |

## Other promises

| What happens | Evidence | Source |
|---|---|---|
| After `--from-archive`, a scrub of the cluster fails until each `NAME-lost-ID` is deleted. | by reading | journal/recovery-from-archive.md, docs/operations.md |
| A source's replication slot stays, and retains WAL until its disk is full, after a killed import, a deleted database or a follower's removal. A warning or a manual step stands in place of a fix. | by reading | docs/postgresql.md, journal/tenants.md (Follower) |
| Usage is understated: layers that a branch shares count for no database after their writer's deletion, and a change of the controller loses up to 10 minutes of reads. | by reading | docs/operations.md (Usage and limits) |
| Without the object store, `node drain`, `undrain`, `mark-lost` and `remove` take effect but report an error. | by reading | src/controller/behavior.md |
