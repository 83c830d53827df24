# Independent tests of the fixes after 0.3.0

Each group of fixes was read and attacked on real processes for up to 30 minutes, by a model that had not written it. Every group had a regression or a missed sibling.
Each find is in the file of its bug. The machine was overloaded throughout, so no timing here is a measurement.

| Fixes | Finds | Found right |
|---|---|---|
| The log's end, findings, sealed shards, the cluster's clock, `wal append` | 6, of which 3 regressions | Two rolling upgrades from 0.3.0 under load, with rollback, activation and a recovery; 15 changes of membership; controllers at +3 h and -20 min; 2,100 requests with invalid UTF-8 |
| Page repairs | 5, of which 1 regression | 44 kills or stops under random DDL; 19 restores and branches during database DDL; imports of 0.1.0 and 0.3.0; kills during a repair's append |
| Copies and timelines | 7, of which 2 regressions | 16 branch points at page and segment ends, with replicas and restores; a branch of 0.3.0 through upgrade, rollback and recovery |
| The WAL that a compute shows | 3 regressions, none a loss | Kills within records of up to 870 MB; 59 backups of replicas; upgrade and rollback |
| The read-back for branches | 4, of which 3 regressions | 28 runs without a lost page, also at depth 3 and after an upgrade |
| Recovery | 7, of which 3 regressions | 83 random recoveries with kills, branches and renames, one run on MinIO; 21 recoveries of the stored clusters |
| Stale computes, FSM leaves, and the corrections above | 4, of which 2 regressions | No stale answer after kills or 14 handovers between releases; 19,067 checked reads through a split and a restart; no release missed a damaged branch |
| The corrections for copies, recovery, large chunks and the journal's end | 2, both in the last | Chunks of 51 MiB through replicas, `wal serve` and the archive, also beside 0.3.0; 44 kills during a failover |
| Authentication defaults, access rules, links in backups, usage errors, tokens and TLS | 4, of which 1 regression | The demo and the README's first recipe; the installation beside nodes of 0.3.0; `--initdb` of versions 15, 16 and 18; 6 imports with linked tablespaces and includes; a token after its name was reused |
| Memory budgets, damaged spill files, the journal's skip | 2 regressions | Spill damage before a split, a merge, retention and `verify`; listings of 512 shards on one worker; 305 checked appends of up to 10 MB through 5 kills; `verify` with a full `TMPDIR`; two rollbacks of one journal |
| Leases, saved slots, the start of replicas, checks before the fencing | 2 regressions: a slot after a rollback, and backups of a replica with a tablespace | 125 replica starts under DDL and overflowed snapshots on PostgreSQL 15 to 18; 6 kills with slots at an earlier restart LSN, with copies, two-phase decoding and catalog rewrites; 112 moving clients of `wal serve`; a retention window of 0, also with nodes of 0.3.0 |
| The guard of renamed branches, the timeline of a move-in, orphaned directories, the images at a clean stop | 3 regressions | 10 kills during database DDL, with a replica and a standby; two wraparounds; rewrites of `pg_database`; 12 kills at a first start; a source's standbys; no finding from the images, with every kind of index; nodes and computes of 0.3.0 |
| Omitted branches, epoch starts, releases and late uploads | 2, of which 1 regression, which is open | 45 random recoveries, 18 of them in an upgrade from 0.3.0; 2 restarts of 150 logs in an outage of S3; 4 kinds of damage to a released object; 9 late uploads across two restarts of the controller |
| The closing of a log before its deletion, and slots of 0.3.0 | None in the deletion. The slot after a rollback again; its correction passed | 234 deletions that raced with writers and first branches, under 8 kinds of faults; 4 abandoned deletions; 20 beside nodes of 0.3.0; 60 at once; 2 on a full store; 4 rollbacks of a compute with a slot |
| Idle parents, read leases, lazy unmounts, unchecked pages | 2, of which 1 regression | 160 shards of 40 parents and their branches close again after a takeover; 3 deletions of a parent with lost evidence; an upgrade from 0.3.0 with unchecked evidence; 2 mounts on top of a compute |
| Merged shards, lagging voters and replaced databases in a recovery | 4, of which 1 regression | 3 random runs with older copies, interrupted merges and 78 successors; several merges, rejoins and pruned parents in 9 databases, with 0 and 2 lost disks; a former member's disk beside a voter that had left; an append without etcd after a rename |
| Leftover files at a compute's start, the check of `hba_file`, a move-in without its configuration | 3, of which 2 regressions; one lost commits on standbys | No live file among 53,617 drops in 109 kills and 109 branches under DDL with subtransactions and prepared transactions, on imports of 15 and 18 and across a wraparound; 12 branches around the commits of catalog rewrites, and 5 within a database's move; a `pg_createcluster` layout with 5 forms of the mount point; 5 kinds of `hba_file` rules on 16 to 18 |
| Provisional uploads, deletions on a full store, the S3 rate limit, failbacks, erasure beside short-lived branches | 2, of which 1 regression | 3 losses of all provisional layers before their publication, also with a restart and a split; 5 deletions of a stalled parent with real WAL, splits and `FILE_COPY`, with no false or missed quarantine; limits of 8 and 15 requests/s; 79 branches that replaced their parents, through 7 kills of the controller |
| Archiving before retention, the steps after `--from-archive`, file copies with a reused OID | 2, of which 1 regression; a drain's wait stays open | 6 recoveries with windows of 0 to 3 s, after killed, paused and erased leaders, outages of the store, splits, and branches of successors; 16 valid reuses of an OID and 24 moves on PostgreSQL 15 to 18 |
| The guards of `mark-lost` and of names, controllers in the backup, `fork`, tokens after a rename | 5, of which 1 regression | A rolling upgrade from 0.3.0 under checked reads and appends, with rollback, activation and both recoveries; a recovery by 0.3.0 after a rollback; replacements of disks and machines; `mark-lost` during a drain; a database's token on all 15 routes of other databases, also after renames |
| Hedged reads, FSM permits, the lag limit, scrubs during splits, `verify`, the links of findings | 1 regression: [a scrub deleted a last copy](bugs/bug-scrub-evicts-copies-of-new-shards.md) | 30,000 reads of long chains on a slow store, within 1.2 times the memory budget; 1,600 beside contradicting images; 55 scrubs of a damaged layer during splits, merges and moves; 33 findings across an upgrade from 0.3.0, a rollback, the activation and new leaders; 3 runs of appends with a small shard disk in a store outage; `verify` of a quarantined FSM size |
| Omitted copies of moves, two promotions, valid backups, deferred unmounts, planned stops, branch attempts, drains, lookups, the warning of a gap | 5, of which 3 regressions: [a draining server's new disk](bugs/bug-draining-server-leaves-new-disk-empty.md), [a zeroed archive](bugs/bug-zeroed-tar-without-checksums-is-imported.md) and [an unlisted tablespace](bugs/bug-unlisted-tablespace-is-skipped.md). Also [a fork](bugs/bug-fork-during-first-lookup-blocks-child.md), and [single-user mode](bugs/bug-signal-unmounts-single-user-server.md) | 40 random chains of 2 to 4 promotions, and 6 refusals of diverged logs; 180 random steps of cancelled moves, copies and restarts, with a replica; 2 real runs of `pg_upgrade` with a shared archive, followed by computes; 7 kinds of stops of a mount; 8 planned stops beside a restarting secondary, under checked reads; a branch of a paused shard; 6 recoveries from the archive without a false warning; 32 commands in a removed directory |
| The mark of a library's writer, forks during a lookup, the unmount under a single-user server | No regression; 2 missed siblings, which are open: [a paused `wal append`, and a follower without a record](bugs/bug-delete-guard-misses-idle-writer.md) | 45,000 checked appends between opens and closes, under kills, stops and pauses of log servers; a paused writer through 10 kinds of change, among them a drain, a split and a recovery; an upgrade from 0.3.0 with rollback and activation; computes after a marked writer; 216 forks beside lookups |
| `config_file`, `ssl`, missing and unlisted tablespaces, the next ID beside prepared transactions | 4, of which 3 regressions: [a dangling link](bugs/bug-dangling-tablespace-link-is-refused.md), [`RESET ssl`](bugs/bug-reset-keeps-ssl-off.md), and [a linked `config_file`](bugs/bug-import-stores-inactive-configuration.md). [The limit of origins](bugs/bug-config-file-lacks-origin-limit.md) was a sibling. All are fixed | No refusal of a restore, replica, compute or branch after 22 imports with linked, in-place, empty and dropped tablespaces, on PostgreSQL 15 to 18, 7 of them by 0.3.0, nor of a restore or compute after 7 by 0.1.0 to 0.2.1. 16 restores and 16 mounts with a prepared transaction of 900 subtransactions, also from a standby's backup; recovery targets and delays as options of a replica; logged settings through `RESET`; branches of a source with `config_file` |
| Names after recoveries, the guard of a recovered branch, leases of unreadable LSNs, FSM images, rejoins, a draining server's new disk | 2: [a second or interrupted recovery](bugs/bug-second-recovery-returns-abandoned-name.md), and the regression of [postponed rejoins](bugs/bug-rejoin-postpones-other-shards.md) | The guard after two recoveries, a later rename, a branch inside a record and a nested branch; an abandoned successor through two losses of all disks; a draining server with two new disks, its former disk, and other draining servers; no wrong FSM page in three runs with 9 kills and pauses each. Those runs were overloaded: one failed 4,565 of about 21,000 FSM reads, against 12,300 before the fix and 6,854 with 0.3.0 |
| The corrections of the previous two rows, briefly | 3, of which the first is fixed: the regressions of [`ssl`](bugs/bug-inactive-file-disables-ssl.md) and [`min_wal_size`](bugs/bug-override-replaces-config-file.md) with `config_file`, and [two missing overrides](bugs/bug-required-override-is-missing.md) | Names after 5 killed recoveries, a swap of names, and the abandonment of a name's holder; the rerun of a killed recovery omits the warning about the name. A new tablespace whose link dangles, loops, or leads to a file or an empty directory; an earlier one with a dangling link is refused. 16 rejoins of 8 shards in 12 s. The subscription workers of successors and branches. Only PostgreSQL 15 was used |

The corrections of the finds from the row of stale computes on have had no independent test, except for those that the row of omitted copies names.

What repeated:

- A fix that adds a wait broke a promise about outages or a full store. Each new wait needs a test in both.
- A rule for a whole worker or shard was too coarse three times: the copy of a journal's end, twice, and the check of a sealed shard's evidence.
- A change of what a record decodes to is a change of format, and needs the version.

## Leads that nobody has tried

- By the code, `database lease` still prints "stays readable" for an LSN from which `wal_level=minimal` makes reads fail. An abandoned database that a recovery of 0.3.0 has already kept can take its name back.
- A `fork` while another thread of a client writes a log line, which holds spdlog's mutex. The longer timeout under a rate limit was only read, and the status page was not opened in a browser.
- By the code, `PagestoreSeveralLogServersDown` also counts a lost server that has been replaced but not removed. `/v1/cluster` omits a controller that has not started since a recovery, which `node list` shows.
- A log follower that restarts before the activation, and then gets no entry, has no end in etcd.
- Inherited evidence no longer reaches a sibling that branched before it, once the parent is deleted. Sealed reads while a successor lags by over 2 s under full load.
- Page repairs after a wraparound, with a standby's backup as the import, with quarantined catalogs, after a real `pg_upgrade`, and with thousands of databases.
- Two recoveries from copies of one store probably get the same ID, and so the same timeline. `pg_receivewal` may be taken for a standby after a reconnection.
- A reader that takes WAL in reads of one page still gets zeros for bytes that the log lacks.
- A paused recovery that resumes after a second one writes objects without a marker. A log with three rolled-back disks makes `--from-archive` refuse the whole cluster.
- `database branch` of a recovered database below its branch point asks the lost log's leader, and fails.
- The read-back with a passing `EIO`, on S3, after a rollback, and while a descendant moves.
- A real import of 0.2.1 with its certificates in the data directory, which by the code now gets `ssl = off`. The packages under systemd with the shipped credentials path. `include_dir` in the `pg_hba.conf` of version 16 or later, with links.
- The search for a branch point's timed record reads up to 64 archived entries in turn. It may exceed its 20 s on a slow store, and a damaged earlier object probably fails the branch.
- Catch-ups from the archive on a slow store, of which a small budget runs about two at a time. Retention that holds an image permit while another shard is down.
- A replica whose `AwaitLog` gets `overloaded` beside a slow reader of a large record, if both have a token of the same database or both have one of the cluster.
- With 35 idle clients, one `wal serve` takes 2 s to start each further stream, as in 0.3.0. The cause is unknown. The pacing of retention has been read, but not run under FSM load.
- A compute of 0.3.0 that saves a slot whose `restart_lsn` precedes a newer compute's timeline switch probably makes the next upgrade invalidate the slots.
- The reuse of a dropped database's `OID` on PostgreSQL 16 to 18. Internal posting pages of GIN indexes of 9.3. A clean stop with mismatched pages during an outage. `restore --time` on a backup of a delayed standby.
- A revert that includes `metadata/` repeats epochs, so a stored start of the abandoned history can make a recovery reject the present one. A release whose last entry is very large, or gives `EIO`, which the controller now reads.
- By the code, a log that an abandoned deletion has closed stays closed while the controller reaches only its leader. A deletion probably fails once if a leader of 0.3.0 takes over during its last check. Deletions with a slow etcd, and unforced ones on S3.
- A parent's check ends at the first lost layer of its scan, so its deletion probably omits the evidence in later layers. A takeover with thousands of parents. A suspension in a time namespace whose boot clock is behind its monotonic one.
- A compute under another mount leaves its dead mount there. It probably refuses an unchecked page also after a truncation has replaced it.
- An interrupted second `--from-archive`, computes and followers on `NAME-lost-ID`, and inventories of 0.3.0 were only read. `database rename` probably puts a replaced database back in use although a shard has no layers.
- If the log was released after a copy of the store, `--from-archive` advises `--abandon` while two log disks survive, although it recovers that database with one.
- At a load average of 110, `test_silent_servers_are_passed_over` once took 2.45 s against its limit of 2 s. It then passed 8 of 8 runs at a load of about 50, and is unchanged.
- `VACUUM FULL` of catalogs, probably of `pg_class`, beside open DDL in subtransactions loses rows of `pg_class`, also on stock PostgreSQL 15: 2 of 3 runs there, 4 of 6 on computes, and 0 of 2 on computes without rewrites of `pg_class`, `pg_attribute`, `pg_index` and `pg_depend`.
- The drops at a compute's start with a standby's backup as the import. The check of commit times with unequal clocks was only read.
- Failbacks beside nodes of 0.3.0, the relay's member counts, and a deletion on a full store with a live writer were only read. A failback took about 15 s to start. A provisional upload under a rolled-back etcd. A recovery during short-lived branches.
- Archiving before retention on a full store, on S3, and beside nodes of 0.3.0 was only read. By the code, retention accepts an archive whose concurrent uploads have left a gap at its LSN, and waits for the next commit if an idle log has lost its last object and trimmed those entries.
- A second `--from-archive` that loses the successor's disks too does not repeat the warning of a gap in the archive of `NAME-lost-ID`.
- A drain that passes a lost barrier file probably also leaves behind the only copy of another missing layer. A compaction that outlasts a split may hide its damaged inputs from that scrub, while the children still use them.
- By the code, reads with cache misses can keep a shard that ingests nothing reporting pressure beyond 10 s, and so stop a slow writer. A long catch-up may stall such a writer during each flush.
- `mount --copy` with thousands of lost pages retries and logs each in every pass. 32 concurrent reads of archived findings on a slow store.
- The corrections for `oauth` rules, exports during the validation, scrubs that omit shards, failbacks to a superset, the log check of copies, the backup after an activation, HTTP keepalives and silent addresses were only read.
- By the code, a stopping shard server flushes before its wait for secondaries, so its other shards can have up to 15 s more log to replay. A failback tries only the first worker with a superset, even if that is draining.
- By the code, a relation that gets the number of a file in an omitted copy, after a wraparound of OIDs, inherits that file's pages. `cluster up` and `metadata recover` fail with etcd's error if their directory is relative to a removed one.
- The mark of a writer beside a library of 0.3.0, under a network partition, and with a static C++ writer at `exit`. By the code, a leader that lacks the mark when the writer's last append arrives keeps it after that writer's exit; 4 attempts did not produce such a leader.
