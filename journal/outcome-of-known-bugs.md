# Outcome of the other bugs that were known at 0.3.0

The review that listed [the losses](outcome-of-known-losses.md) also listed 122 other ways to break a promise. This is their state before the next release, compiled by a model from the code, the tests and the linked files.
It omits three that concern only speed. "Expected failure" means that the bug is open, has such a test, and is among the [known issues](../docs/known-issues.md). A stated limit is in the manual, and breaks no promise.
**Unresolved** means none of these: the bug has no fix and no test, and is not refuted. A run that did not reproduce it is no refutation. [The suspected bugs](suspected-bugs.md) and the known issues have those.

## Security

| What happened | Outcome | Source |
|---|---|---|
| Earlier imports keep their secrets | Expected failure | [bug](bugs/bug-earlier-imports-keep-secrets.md) |
| An import stored an inactive `pg_hba.conf` | Fixed with a test. Expected failure for an `hba_file` on the command line | [bug](bugs/bug-import-stores-inactive-hba.md) |
| Omitted settings of an extension were more permissive | Fixed with a test | [bug](bugs/bug-omitted-settings-grant-more.md) |
| `--initdb` trusted every local user | Fixed with a test | [bug](bugs/bug-initdb-trusts-local-users.md) |
| A `read` token gets password hashes; tokens cannot be revoked; data at rest is not encrypted | Stated limits | [manual](../docs/limits.md#security) |
| A backup's links made an import store foreign files | Fixed with a test | [bug](bugs/bug-backup-links-evade-check.md) |
| A tenant exceeds its size limit | Expected failure | [bug](bugs/bug-size-limit-can-be-overridden.md) |
| A tenant takes a server above its budget | Fixed with a test for connections. Expected failure for a large record | [bug](bugs/bug-connections-exceed-memory-budget.md), [bug](bugs/bug-large-record-exceeds-memory-budget.md) |
| Idle connections fill the HTTP port; a writer holds the permit for large chunks | Expected failures | [bug](bugs/bug-idle-connections-fill-http-port.md), [bug](bugs/bug-bulk-permit-starvation.md) |
| A shared layer keeps a deleted parent's pages | Expected failure. Free blocks and a bucket's versions are stated limits | [bug](bugs/bug-shared-layer-keeps-deleted-pages.md) |
| As shipped, a node trusted every local user | Fixed with a test | [bug](bugs/bug-shipped-nodes-trust-local-users.md) |
| The follower's metrics name its databases | Expected failure | [bug](bugs/bug-follower-metrics-name-databases.md) |
| A password is in the process list | Expected failure | [bug](bugs/bug-password-in-process-list.md) |
| TLS lacked a server name and `close_notify` | Fixed with a test | [bug](bugs/bug-tls-lacks-server-name.md) |

## Crashes and memory

| What happened | Outcome | Source |
|---|---|---|
| Large transactions and a library's large chunk exceed the budget | Expected failures | [bug](bugs/bug-large-record-exceeds-memory-budget.md), [bug](bugs/bug-chunk-in-parts-has-no-decoded-limit.md) |
| Queued reads took 1.3 times the budget | Not seen in 80 runs since a change of the allocator. A test requires at most 1.2 | [bug](bugs/bug-queued-reads-exhaust-memory.md) |
| History and FSM requests were limited for each connection | Fixed with a test. **Unresolved:** one key's history is built whole, which is reproduced and a known issue, but has no deterministic test | [bug](bugs/bug-connections-exceed-memory-budget.md), [bug](bugs/bug-fsm-history-exceeds-memory-budget.md) |
| With data larger than memory, faults gave 1.4 times the budget | **Unresolved;** not reproduced | [attempt](unexplained-stalls.md#attempts-to-reproduce-them) |
| Connections, stream frames and early frames were not charged | Fixed with a test for connections. **Unresolved** for the frames. When 24 logs of 0.8 MB/s lost their majority, a server of 128 MiB got 17 more early frames, and stayed at 0.79 times its budget. Bursts were not tried | [bug](bugs/bug-connections-exceed-memory-budget.md) |
| A damaged spill file aborted the server | Fixed with a test | [bug](bugs/bug-damaged-spill-file-aborts-server.md) |
| A replaced store ended a new uploader | Fixed with a test | [bug](bugs/bug-replaced-store-stops-new-uploader.md) |
| `verify` needed twice its largest relation | Fixed with a test. The memory for large records is a stated limit | [bug](bugs/bug-verify-exceeds-memory-for-large-relation.md) |
| A failed allocation aborts a client | Expected failure | [bug](bugs/bug-failed-allocation-aborts-client.md) |

## Hangs and failed calls

| What happened | Outcome | Source |
|---|---|---|
| A restarted log replica needs the third one; reads need a log's majority | Expected failures | [bug](bugs/bug-restarted-leader-needs-third-replica.md), [bug](bugs/bug-reads-need-log-majority.md) |
| Restarts of a dense fleet fail reads | Expected failure | [bug](bugs/bug-dense-restart-fails-reads.md) |
| A planned stop promoted a secondary that had replayed nothing; both replicas stop within one flush | The first is fixed with a test. Expected failure for the second | [bug](bugs/bug-stop-promotes-waiting-secondary.md), [design](rolling-restarts.md#open) |
| A rolling upgrade delayed reads by 11 s | **Unresolved;** not reproduced | [attempt](unexplained-stalls.md#attempts-to-reproduce-them) |
| FSM reads kept failing after a failover, with or without an outage of the store | Fixed with a test in the simulator. The workload without an outage was not repeated | [bug](bugs/bug-queued-reads-exhaust-memory.md), [bug](bugs/bug-slow-recovery-after-overload.md#after-a-failover) |
| A shard without a warm replica stalls for 2 s; reads wait above millions of drops | Stated limits | [manual](../docs/limits.md) |
| Commits take seconds while log servers restart, with the whole load on one shard, or with 30,000 databases | No call fails, so only targets of speed are missed | [manual](../docs/performance.md) |
| A primary that cannot flush falls behind; slow publications prolong its lag | Expected failures | [bug](bugs/bug-unflushable-primary-falls-behind.md), [bug](bugs/bug-slow-publications-prolong-lag.md) |
| The first upload needed etcd | Fixed with a test | [bug](bugs/bug-first-upload-needs-etcd.md) |
| The loss of a zone saturates the store; an outage of the store stops appends; retention cannot free a full store | Expected failures | [bug](bugs/bug-zone-loss-saturates-object-store.md), [bug](bugs/bug-unarchived-entries-exhaust-log-memory.md), [bug](bugs/bug-retention-needs-free-space.md) |
| A full cache evicts layers in an outage | Expected failure | [bug](bugs/bug-compaction-evicts-published-layers.md) |
| A share of `SlowDown` answers throttled a worker | Fixed with a test | [bug](bugs/bug-rate-limit-never-expires.md) |
| A new primary with some of its layers kept the shard in an outage | Fixed with tests. Expected failure for a failover before version 8 | [bug](bugs/bug-degraded-successor-stays-primary.md) |
| In an outage of the store, a replay stopped after the loss of all caches, and an upgrade from 0.2.0 served no cached layer | **Unresolved** | [leads](suspected-bugs.md) |
| Reads stayed slow after an overload | Fixed with a test. Expected failure for a backlog of old reads | [bug](bugs/bug-slow-reads-after-overload-with-branch.md), [bug](bugs/bug-two-seeds-recover-slowly.md) |
| Appends above a server's capacity fail reads, also on a machine that lacks CPU time | Fixed with a test for FSM reads. **Unresolved** for other pages | [bug](bugs/bug-excess-appends-fail-reads.md) |
| FSM reads waited for an unrelated shard | Fixed with a test | [bug](bugs/bug-fsm-reads-wait-for-unrelated-shard.md) |
| FSM reads timed out during moves, and took 6.5 s after the loss of all caches | Probably ended by the fix of FSM images: the timeouts recurred in two runs before it, and in none of two after it | [attempt](unexplained-stalls.md#attempts-to-reproduce-them) |
| Stalled replays held all permits; a long chain waits behind others | The first is fixed with a test. The second is **unresolved** | [bug](bugs/bug-fsm-reads-wait-in-store-outage.md) |
| Waiting appends and stalled clients cause refusals for others; a lookup of spilled barriers blocks the event loop | **Unresolved** | [leads](suspected-bugs.md) |
| Lost sizes fail later relations; a sealed shard reads every finding; merged ranges refuse healthy pages | Expected failures | [bug](bugs/bug-lost-size-block-fails-new-relations.md), [bug](bugs/bug-sealed-shard-reads-every-finding.md), [bug](bugs/bug-merged-quarantine-ranges.md) |
| An FSM leaf stays quarantined, in two ways; a partial repair waits an hour | Expected failures | [bug](bugs/bug-vacuum-keeps-fsm-quarantine.md), [bug](bugs/bug-fsm-entry-outlasts-heap-entry.md), [bug](bugs/bug-partial-repair-waits-an-hour.md) |
| `verify` failed at a quarantined page; `mount --copy` skipped a repaired one | Fixed with tests | [bug](bugs/bug-verify-starts-within-backup.md), [bug](bugs/bug-copy-stops-at-corrupt-page.md) |
| No full-page image ended a quarantine on a compute; such shards do not merge | A compute now writes those images by default. The second is a stated limit | [bug](bugs/bug-torn-page-on-stock-standby.md), [manual](../docs/limits.md#scale) |
| A lost barrier file blocked a drain | Fixed with a test. `scrub` fails by design while a repair does | [bug](bugs/bug-lost-barrier-file-blocks-drain.md) |
| A layer that 0.2.1 or earlier has repaired keeps a narrowed barrier | **Unresolved** | [bug](bugs/bug-repair-narrows-drop-barrier.md) |
| Large packets are lost only to clients; load stays off a restarted server | Expected failures | [bug](bugs/bug-large-packets-lost-only-to-clients.md), [bug](bugs/bug-load-stays-off-restarted-server.md) |
| A migration to a degraded target blocks a drain; four gaps of placement; a leader that is 0.9 s late stays | **Unresolved** | [leads](suspected-bugs.md) |
| Streams alternate on limited links; elections feed each other on starved log workers | Several causes are fixed with a test. The rest is **unresolved** | [bug](bugs/bug-full-link-causes-elections.md) |
| Removed log servers delayed a relay | Fixed with a test | [bug](bugs/bug-relay-tries-removed-log-servers.md) |
| Without etcd or a controller, elections, failovers and openings by name wait | Expected failures. **Unresolved:** an obsolete failover can commit afterwards, and one read took 7.5 s to fail | [bug](bugs/bug-control-plane-outage-blocks-calls.md) |
| `scrub` repeated its pass after each split | Fixed with a test | [bug](bugs/bug-scrub-repeats-after-each-split.md) |
| Retention lags, or stops | Fixed with a test for FSM reads. Expected failure for merges on a slow store. **Unresolved** on saturated servers | [bug](bugs/bug-fsm-reads-stall-retention.md), [design](reconciler.md#lag-of-retention) |
| A split or a timeout aborts a merge; a failing read-back retains the log | The first is a stated limit. The second is **unresolved** | [bug](bugs/bug-merge-outlasts-its-command.md) |
| A replica's query waited for minutes | Probably a deadlock of stock PostgreSQL with `max_standby_streaming_delay = -1`, which is a stated limit | [test](independent-test-of-connectors-3.md#behavior-of-postgresql) |
| A half evicted page fails its checksum | Expected failure | [bug](bugs/bug-half-cached-page-fails-checksum.md) |
| Slots' mappings or residuals exhaust a compute's space | Stated limits | [manual](../docs/compute.md) |
| The benchmark of a compute's failover had not ended after 130 s | Refuted: a complete run takes 146 s | [check](promise-check.md#after-the-last-change-of-030) |
| Data of eight times the memory fails reads; writers time out on saturated servers; placing a lost zone's shards is slow | **Unresolved;** these need more speed | [manual](../docs/performance.md) |
| Slow reads on one slow disk, a slow branch, and ten single stalls | **Unresolved** | [stalls](unexplained-stalls.md), [leads](suspected-bugs.md) |

## Other promises

| What happened | Outcome | Source |
|---|---|---|
| A standby could not pass a record above 16 MiB | Fixed with a test up to 256 MiB. Expected failure beyond | [bug](bugs/bug-standby-cannot-pass-large-record.md) |
| A read waits 30 s instead of 5 | Expected failure | [bug](bugs/bug-read-waits-for-retry-timeout.md) |
| Barriers go to shards without a page of them | Expected failure | [bug](bugs/bug-barriers-reach-every-shard.md) |
| Automatic splits stop at 1,024 shards | Expected failure | [bug](bugs/bug-automatic-splits-stop-at-map-limit.md) |
| An unrelated empty disk, or an unacknowledged creation or deletion, needs an operator in a recovery | Expected failures | [bug](bugs/bug-former-disks-block-recovery.md), [bug](bugs/bug-unacknowledged-changes-need-operator-after-recovery.md) |
| A short retention window left no recoverable LSN; a cluster's scrub fails beside `NAME-lost-ID` | The first is fixed with a test. The manual's procedure scrubs by name | [bug](bugs/bug-retention-passes-archive.md) |
| An etcd that had lost only publications went unnoticed | Fixed with a test | [bug](bugs/bug-etcd-rollback-of-publications.md) |
| A log with a damaged timeline refuses intact WAL; a standby's backup is refused after an SLRU's truncation | Expected failures | [bug](bugs/bug-damaged-page-timeline.md), [bug](bugs/bug-slru-truncation-after-min-recovery-point.md) |
| `wal follow` stopped at two promotions in one segment | Fixed with a test | [bug](bugs/bug-two-promotions-in-one-segment.md) |
| Three kinds of valid input were refused | Fixed with tests. A repacked archive needs its manifest | [bug](bugs/bug-valid-backups-and-archives-refused.md) |
| The default scrub and audit are too slow for 10^10 pages | Stated limits, by calculation: no promise bounds the time to a finding, each read verifies its checksums, and the scrub's rate is an option. Expected failure for errors that no check finds | [manual](../src/integrity/behavior.md#scrub), [bug](bugs/bug-replay-errors-without-evidence.md) |
| A source's slot stays after a killed import or a removed follower | A stated limit | [manual](../docs/postgresql.md) |
| `database delete` missed a paused writer | Fixed with tests; for libraries from version 8 on | [bug](bugs/bug-delete-guard-misses-idle-writer.md) |
| `--local-data-mib` is enforced late | Expected failure | [bug](bugs/bug-local-quota-is-enforced-late.md) |
| SIGTERM unmounted a mount under its server | Fixed with a test | [bug](bugs/bug-signal-unmounts-under-server.md) |
| The tail spool kept its files | Fixed with a test | [bug](bugs/bug-tail-spool-keeps-disk-space.md) |
| Alerts missed failing backups, a lost server, and timeouts of whole requests | Two are fixed with tests. Expected failure for the third | [bug](bugs/bug-alerts-miss-backups-and-lost-server.md), [bug](bugs/bug-failed-requests-raise-no-alert.md) |
| A stopped log keeps its servers unready, which stops a rolling restart | A stated limit: `node wait` promises complete logs. In a run, it failed on all three servers, naming the database, and passed after its deletion | [bug](bugs/bug-stopped-log-is-not-reported.md), [manual](../docs/operations.md#restart-or-upgrade-nodes-one-at-a-time) |
| Usage is understated | A stated limit | [manual](../docs/operations.md#usage-and-limits) |
| `shard migrate` is refused during another move, or ended elsewhere; `node` commands report an error without the store | The first is refuted: with a right child's move held before and after its promotion, and with a warm replica as the target during another migration, the command waited and ended with the primary on its target. The second is fixed with a test, and the third a stated limit | [bug](bugs/bug-migration-ends-on-another-server.md), [manual](../src/controller/behavior.md) |
| The Python client needed its credential files again; an error names a standby | The first is fixed with a test. Expected failure for the second | [bug](bugs/bug-python-client-needs-credential-files.md), [bug](bugs/bug-error-names-standby.md) |
| A mount gives `ESTALE`, or keeps its root closed after a failed writeback | Stated limits. In a run, another program's failed writeback gave `EIO` for the root and an error at the unmount; a file stayed readable, and the next mount opened | [bug](bugs/bug-listing-consumes-writeback-error.md), [manual](../src/mount/behavior.md#limits) |
| The brief's scale is not shown on this code | **Unresolved;** it needs other machines | [manual](../docs/performance.md#figures-of-earlier-code) |
| Two pages of the manual were outdated | Both are corrected | [manual](../docs/limits.md#durability-and-availability) |
