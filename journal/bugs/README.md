# Bugs

One file for each bug: its symptom, cause, fix and test. The groups follow keywords in the file names.
The [known issues](../../docs/known-issues.md) list the open ones.

## Mounts, computes and restore

- [ALTER SYSTEM ends the inheritance of logged settings](bug-alter-system-ends-inherited-settings.md)
- [A replica returned the rows of a dropped database from a file copy with its OID](bug-replica-keeps-rows-of-reused-oid.md)
- [With the source's `config_file`, a replica deletes the source's WAL archive](bug-config-file-keeps-role-of-source.md)
- [With `config_file`, a compute drops the settings that the WAL records](bug-config-file-drops-logged-settings.md)
- [A source with `config_file` on its command line moves in with an inactive `postgresql.conf`](bug-import-stores-inactive-configuration.md)
- [After `ALTER SYSTEM RESET ALL`, a compute needs the source's certificate](bug-reset-all-enables-ssl.md)
- [`ALTER SYSTEM RESET ssl` left TLS off on a restore with a usable certificate](bug-reset-keeps-ssl-off.md)
- [With `config_file`, a successor lacks the raised limit of replication origins after `ALTER SYSTEM`](bug-config-file-lacks-origin-limit.md)
- [An inactive `postgresql.conf` turns off the TLS of a compute with `config_file`](bug-inactive-file-disables-ssl.md)
- [A restore's `min_wal_size` replaces the higher one of `config_file`](bug-override-replaces-config-file.md)
- [A compute can still lack the WAL size or the limit of origins that its data requires](bug-required-override-is-missing.md)
- [Moving a Debian server in dropped its configuration](bug-move-in-drops-debian-configuration.md)
- [A compute on a branch consumed its parent's subscription](bug-branch-consumes-parent-subscription.md)
- [A branch kept its parent's timeline, so a WAL archive mixed two histories](bug-branch-keeps-parent-timeline.md)
- [After a cancelled `DROP DATABASE`, the store keeps the database's files](bug-cancelled-database-drop-stays-in-store.md)
- [A cancelled `ALTER DATABASE ... SET TABLESPACE` reappears at each start](bug-cancelled-database-move-reappears.md)
- [A reused database OID got dropped rows of another tablespace](bug-reused-oid-gets-rows-of-other-tablespace.md)
- [Commands for a local cluster aborted in a removed working directory](bug-removed-working-directory-aborts-command.md)
- [A compute's health check passed during a smart shutdown](bug-compute-health-ignores-smart-shutdown.md)
- [Commit timestamps and origins became NULL after a clean restart](bug-commit-timestamp-lost-with-origin.md)
- [A complete overlay was mounted under the name of another database](bug-complete-overlay-of-another-database.md)
- [A cut-off or paused compute answered from the state before its successor](bug-compute-answers-after-its-successor.md)
- [A compute's WAL archive had a gap after every restart](bug-compute-archive-has-gap.md)
- [An overlay that `--local-only` had converted never got its database's name](bug-converted-overlay-lacks-name.md)
- [An index of a copied database missed rows after a clean restart](bug-copied-index-misses-rows-after-restart.md)
- [`mount --copy` stopped a file at its first corrupt page](bug-copy-stops-at-corrupt-page.md)
- [A fenced compute whose server crashes fences a slow successor](bug-crashed-compute-fences-slow-successor.md)
- [A dead mount behind a symbolic link was not removed](bug-dead-mount-behind-link.md)
- [After a lazy unmount, a compute changed the files at its mount point](bug-detached-mount-changes-foreign-files.md)
- [`export` and reads ignore a tablespace that the base backup lacks](bug-export-omits-missing-tablespace.md)
- [After a rename with a failed sync, the old name led to the renamed file](bug-failed-rename-keeps-old-names.md)
- [A briefly full disk disabled a mount](bug-full-disk-disables-mount.md)
- [A page that the kernel had half evicted failed its checksum](bug-half-cached-page-fails-checksum.md)
- [An index build beyond the quota fails other sessions](bug-index-beyond-quota-fails-other-sessions.md)
- [A compute exceeds `--local-data-mib`](bug-local-quota-is-enforced-late.md)
- [After `--initdb`, every local user was a superuser](bug-initdb-trusts-local-users.md)
- [A killed compute leaves relation files that count toward the size limit for good](bug-killed-compute-leaves-relation-files.md)
- [A large record made the first page of its segment unreadable](bug-large-record-empties-first-wal-page.md)
- [A mount's read-ahead caused `EIO` on a slow link](bug-mount-read-ahead-fills-slow-link.md)
- [A mount's read failed long before its timeout](bug-mount-read-inherits-failure.md)
- [A running mount served the pages of another cluster](bug-mount-reads-replaced-cluster.md)
- [A mount succeeded without a lease](bug-mount-without-lease.md)
- [PostgreSQL 15.10 panicked at its first new WAL segment on a mount](bug-mount-without-links-in-wal-directory.md)
- [`tar --sparse` archived mounted tables as zeros](bug-mounted-files-have-no-blocks.md)
- [A flipped bit in an overlay's bitmap gave a wrong page](bug-overlay-bitmap-without-checksum.md)
- [A mount lost its lease while it created the overlay](bug-overlay-creation-loses-lease.md)
- [An incomplete overlay counted as complete, and its pages read as zeros](bug-overlay-taken-for-complete.md)
- [An overlay did not mount once its LSN was gone](bug-overlay-without-history.md)
- [`COMMIT PREPARED` crashed the server after a restart that turned `track_commit_timestamp` on](bug-prepared-commit-panics-after-tracking-starts.md)
- [`COMMIT PREPARED` crashes a restore that has first run without `track_commit_timestamp`](bug-prepared-commit-panics-restore.md)
- [`COMMIT PREPARED` stops a standby after the primary has enabled `track_commit_timestamp`](bug-prepared-commit-stops-standby.md)
- [One failed page of a database copy stopped retention and exports](bug-quarantined-copy-stops-retention.md)
- [One read error of the overlay shortened a table](bug-read-error-shortens-mounted-file.md)
- [`pg_receivewal` got no WAL from a branch that starts within a segment](bug-receivewal-fails-on-branch.md)
- [`release-lease` ended the lease of a running mount](bug-release-ends-lease-of-mount.md)
- [A remount needed a controller although its lease was valid](bug-remount-refused-in-outage.md)
- [Each replacement of the primary makes `pg_last_xact_replay_timestamp()` NULL on replicas](bug-replacement-resets-replay-timestamp.md)
- [A base backup of a replica had pages from after its end](bug-replica-backup-has-future-pages.md)
- [`CREATE TABLESPACE` takes read replicas down until the next checkpoint](bug-replica-cannot-replay-tablespace.md)
- [A replica of an earlier release's import deleted the source's WAL archive](bug-replica-deletes-source-archive.md)
- [No read replica starts at a checkpoint within the creation of a multixact](bug-replica-lacks-multixact-page.md)
- [An 11th replication origin takes read replicas down until the next checkpoint](bug-replica-lacks-origin-slots.md)
- [A replica returned zeros as WAL](bug-replica-serves-zeros-as-wal.md)
- [A read replica neither starts nor fails after an overflowed snapshot](bug-replica-start-hangs-after-overflow.md)
- [No read replica starts at a checkpoint within `CREATE DATABASE`](bug-replica-start-within-create-database.md)
- [After `ALTER SYSTEM RESET ALL`, a compute wrote into the source's WAL archive](bug-reset-all-restores-source-archive.md)
- [After `ALTER SYSTEM RESET ALL`, every commit waited for the source's standby](bug-reset-all-restores-synchronous-standby.md)
- [A restore failed over a slow link](bug-restore-fails-on-slow-link.md)
- [`restore` succeeded although writes had failed](bug-restore-misses-write-error.md)
- [`restore` and `export` needed a quorum of the log](bug-restore-needs-log-quorum.md)
- [`restore` requires a segment of `pg_commit_ts` that `VACUUM` has removed](bug-restore-needs-truncated-commit-timestamps.md)
- [A sequence that was corrupt at a start repeated values after its page was restored](bug-restored-sequence-repeats-values.md)
- [A restored server created its socket in the source's data directory](bug-restored-socket-in-source-directory.md)
- [Two histories can still share a timeline](bug-root-database-shares-timeline.md)
- [A sequence repeated committed values after a clean restart](bug-sequence-repeats-values-after-restart.md)
- [SIGTERM unmounted a mount under a running PostgreSQL](bug-signal-unmounts-under-server.md)
- [SIGTERM unmounted a mount under a server in single-user mode](bug-signal-unmounts-single-user-server.md)
- [Each read of a slot ends the server once the slots' snapshots exceed 1 MiB](bug-slot-snapshots-end-server.md)
- [PostgreSQL could not create its socket in a mount](bug-socket-in-mount.md)
- [A saved logical slot omitted rows after another server had been the writer](bug-stale-slot-skips-changes.md)
- [An export lost its lease while its output disk stalled](bug-stalled-export-loses-lease.md)
- [A standby cannot pass a WAL record above 16 MiB](bug-standby-cannot-pass-large-record.md)
- [A stock standby kept all-frozen bits on pages with locked rows](bug-standby-keeps-frozen-bits-after-restart.md)
- [`syncfs` on a mount was not durable](bug-syncfs-on-mount.md)
- [A torn page gave a stock standby wrong rows](bug-torn-page-on-stock-standby.md)
- [An unlogged index whose concurrent build was cancelled has no file after a restart](bug-unfinished-unlogged-index-has-no-file.md)
- [The manual misdescribed the release of a running mount's lease](bug-unmount-undoes-lease-release.md)
- [A second compute whose configuration cannot start fences the running one](bug-unusable-configuration-fences-compute.md)
- [wal serve lacks the start of the current segment](bug-wal-serve-lacks-segment-start.md)
- [`wal serve` gave a standby a history file without ancestors](bug-wal-serve-sends-false-history.md)
- [A compute quarantined a healthy page after `pg_surgery`](bug-compute-reports-page-after-pg-surgery.md)
- [A failed first start ended the check of a move-in](bug-failed-start-ends-move-in-check.md)
- [A file copy of a compute ran a stock server without full-page images](bug-file-copy-disables-page-images.md)
- [MinIO keeps the parts of a deleted database's interrupted upload](bug-minio-keeps-parts-of-deleted-database.md)
- [A primary disabled full-page images that a replica's stock client needed](bug-primary-misses-clients-of-replicas.md)
- [A recovery before version 9 is active forgets a database's source](bug-recovery-before-activation-forgets-source.md)
- [A stock standby fails at its promotion after a compute's clean stop](bug-saved-stop-fails-stock-promotion.md)
- [`feedback_not_applied` names the wrong cause after PostgreSQL's exit](bug-feedback-warning-after-server-exit.md)
- [An idle stop ended the sessions of a role named `startup`](bug-idle-stop-ends-session-of-role-startup.md)
- [A page that a compute has just reported delays its other comparisons](bug-reported-page-delays-comparisons.md)
- [A saved index map listed reused pages after every restart](bug-saved-index-map-stays-outdated.md)
- [A wake fenced a running compute after a failover of the log](bug-wake-fences-compute-after-leader-change.md)

## Recovery of metadata

- [A repeated recovery omits the warning that a database has lost its name](bug-repeated-recovery-omits-name-warning.md)
- [After a revert, archive objects of the abandoned history passed as present ones](bug-abandoned-archive-objects-are-trusted.md)
- [A recovery gives an abandoned database the name of one in use](bug-abandoned-database-takes-name.md)
- [An abandoned successor replaces a database that is back in use](bug-abandoned-successor-returns.md)
- [A second recovery gave an abandoned database its name back](bug-second-recovery-returns-abandoned-name.md)
- [The documented cleanup after `--abandon` destroyed the branches of that database](bug-abandoned-parent-takes-branch-data.md)
- [`--from-archive` gave no warning if the store lacked the end of an archive](bug-archive-ends-below-layers.md)
- [`--from-archive` changed `pd_lsn` of pages of release 0.1.0](bug-archive-recovery-changes-old-pages.md)
- [After `--from-archive`, `scrub` passed a parent whose branch contradicted its page](bug-archive-recovery-forgets-unshared-finding.md)
- [`--from-archive` omitted a database, and exited with 0](bug-archive-recovery-omits-database.md)
- [One database of an earlier release failed `--from-archive` for the whole cluster](bug-archive-recovery-refuses-old-log.md)
- [After a revert, `--from-archive` can return the abandoned history](bug-archive-recovery-returns-abandoned-history.md)
- [`--from-archive` revived an ended quarantine in a branch](bug-archive-recovery-revives-quarantine.md)
- [`--from-archive` left a log with a lost and a damaged disk stopped](bug-archive-recovery-skips-damaged-log.md)
- [`--from-archive` left a log with two voters, one of them lost, stopped](bug-archive-recovery-skips-log-with-two-voters.md)
- [`--from-archive` skipped a former `NAME-lost-ID` that was back in use](bug-archive-recovery-skips-resumed-database.md)
- [`--from-archive` returned to a layer that a scrub had replaced](bug-archive-recovery-undoes-repair.md)
- [`--from-archive` refused three log servers of which one was draining](bug-archive-recovery-waits-for-drained-server.md)
- [A branch of a recovered database waited for the lost log](bug-branch-waits-for-replaced-ancestor.md)
- [A repeated `--from-archive` ignored a completed archive](bug-completed-archive-is-ignored.md)
- [A copied local cluster read and wrote the log of its running original](bug-copied-cluster-reaches-original.md)
- [Some damaged imports of 0.2.1 or earlier count as valid](bug-damaged-early-import-is-valid.md)
- [One flipped bit in the cluster's backup blocked every recovery](bug-damaged-cluster-backup-blocks-recovery.md)
- [A former controller's deletion took effect in the next recovery](bug-delayed-deletion-follows-recovery.md)
- [An etcd that had lost only publications went unnoticed](bug-etcd-rollback-of-publications.md)
- [A forced recovery erased the only usable metadata of a database](bug-forced-recovery-erases-only-metadata.md)
- [A forced recovery erases the only usable leases and retention window](bug-forced-recovery-ignores-record-copy.md)
- [A forced recovery erases etcd although a backup predates the log's release](bug-forced-recovery-misses-released-log.md)
- [A forced recovery refuses an older copy of the store](bug-forced-recovery-refuses-older-copy.md)
- [A forced recovery erases the only metadata if a marker is missing](bug-forced-recovery-skips-check-without-markers.md)
- [A forced recovery erases the only name of a database without layers](bug-forced-recovery-skips-unpublished-database.md)
- [All nodes of release 0.1.0 once accepted a foreign etcd](bug-foreign-etcd-accepted-by-all-nodes.md)
- [Former log disks and an unrelated empty one block `metadata recover`](bug-former-disks-block-recovery.md)
- [An interrupted `--from-archive` left a copy of the log that was never erased](bug-interrupted-archive-recovery-leaves-data.md)
- [A killed `metadata recover` lost its warnings](bug-killed-recovery-loses-warnings.md)
- [A later disk of one node stopped a restored cluster](bug-later-disk-stops-restored-cluster.md)
- [`cluster up` and a local recovery waited for nodes that could not answer](bug-local-cluster-start-and-recovery.md)
- [`NAME-lost-ID` kept a finding from becoming final](bug-lost-database-blocks-findings.md)
- [`NAME-lost-ID` got its former name back](bug-lost-database-regains-name.md)
- [After `--from-archive`, a repair and the deletion of `NAME-lost-ID` wait for each other](bug-lost-parent-neither-repairs-nor-deletes.md)
- [A node could create a new cluster UUID during a recovery](bug-new-cluster-uuid-during-recovery.md)
- [`node wait` returned while a log replica was still recovering](bug-node-wait-ignores-recovery.md)
- [An abandoned or omitted branch loses the layers that it shares](bug-omitted-branch-loses-shared-layers.md)
- [An outdated marker in a copy of the store made a recovery erase a database](bug-outdated-copy-marker-erases-successor.md)
- [After `--from-archive`, a branch served a page that its parent had quarantined](bug-recovered-branch-misses-finding.md)
- [A recovered branch takes the WAL that it has undone](bug-recovered-branch-takes-undone-wal.md)
- [A branch with the name of an erased database takes the WAL that it has undone](bug-erased-name-ends-branch-guard.md)
- [The first compute of a recovered database skips the checks of a move-in](bug-recovered-database-skips-move-in-checks.md)
- [With nodes of 0.3.0, a recovered database is not a copy](bug-recovered-database-is-no-copy-before-upgrade.md)
- [Recoveries from two copies of one store gave their databases the same IDs](bug-recoveries-repeat-database-ids.md)
- [`metadata recover` accepted a copy of the store that left a gap in a log](bug-recovery-accepts-log-gap.md)
- [`metadata recover` accepted a merged shard without layers](bug-recovery-accepts-merge-without-layers.md)
- [After a revert, a recovery adopts a publication of the abandoned history](bug-recovery-adopts-abandoned-publication.md)
- [A recovery adopted a pointer copy of replaced log entries](bug-recovery-adopts-copy-of-replaced-entries.md)
- [`metadata recover` adopted a pointer whose layers had been overwritten](bug-recovery-adopts-overwritten-layers.md)
- [After `--from-archive` as root, no later commit was archived](bug-recovery-as-root-stops-archiving.md)
- [One recovery attempt with an outdated store blocked all later ones](bug-recovery-bound-to-first-store.md)
- [A recovery called a current backup outdated](bug-recovery-calls-current-backup-outdated.md)
- [Several lost disks of one log server blocked `metadata recover`](bug-recovery-counts-disks-of-one-server.md)
- [A recovery counted a voter without the log's first entry as a lost disk](bug-recovery-counts-lagging-voter-as-lost.md)
- [A recovery deleted a database because another had its name](bug-recovery-deletes-database-by-name.md)
- [A new server with a removed name was draining after a recovery](bug-recovery-drains-reused-name.md)
- [Returning disks dropped a moved log if their servers had run without them](bug-recovery-forgets-absent-disks.md)
- [`metadata recover` undid a repair from the log](bug-recovery-forgets-damaged-layer.md)
- [After a recovery, `version activate` misses a stopped old controller](bug-recovery-forgets-stopped-controller.md)
- [A recovery from an outdated backup destroyed the database](bug-recovery-from-outdated-backup.md)
- [`metadata recover` advised abandoning an intact database, and accepted any name as lost](bug-recovery-gives-wrong-advice.md)
- [An unacknowledged creation or deletion needs an operator after the loss of etcd](bug-unacknowledged-changes-need-operator-after-recovery.md)
- [A failed recovery into a wrong etcd stopped the healthy cluster](bug-recovery-into-wrong-etcd-stops-cluster.md)
- [A recovery on a slow clock lost short leases](bug-recovery-lease-uses-operators-clock.md)
- [`shard split` reported a conflict for its own split after `metadata recover`](bug-recovery-loses-split-token.md)
- [A recovery placed a shard on a log server](bug-recovery-places-shard-on-log-server.md)
- [One missing manifest of a branch made `metadata recover` refuse the cluster](bug-recovery-refuses-branch-without-manifest.md)
- [A recovery advised `--abandon` for a manifest that its backup held](bug-recovery-refuses-damaged-manifest.md)
- [`--lost` was refused for a log server that could not read its journal](bug-recovery-refuses-lost-server.md)
- [A recovery brought back a deleted database](bug-recovery-restores-deleted-database.md)
- [A recovery without the cluster's backup reused a generation](bug-recovery-reuses-generation.md)
- [`metadata recover` skipped a publication whose layer a cache could repair](bug-recovery-skips-repairable-layer.md)
- [`metadata recover` undid an acknowledged rename](bug-recovery-undoes-rename.md)
- [`metadata recover` undid a finished repair](bug-recovery-undoes-repair.md)
- [After a recovery, returning disks dropped a log that had moved](bug-recovery-uses-former-log-members.md)
- [After a recovery, the release of one lease ended another](bug-release-after-recovery-ends-other-lease.md)
- [`metadata recover` of 0.2.0 erases an upgraded cluster's etcd, fails, and advises `--abandon`](bug-released-recovery-erases-etcd.md)
- [A drain waits for the deletion of a `NAME-lost-ID`](bug-replaced-database-blocks-drain.md)
- [No log server was ready while a `NAME-lost-ID` existed](bug-replaced-database-blocks-node-wait.md)
- [`--from-archive` gives two databases the name `NAME-lost-ID`](bug-replaced-name-is-in-use.md)
- [A replica stopped for good at the source's past recovery target](bug-replica-obeys-imported-recovery-target.md)
- [A client reached another database after a revert of its cluster](bug-reverted-cluster-repeats-ids.md)
- [A recovery chose a stale backup after etcd was copied key by key](bug-stale-backup-after-etcd-key-copy.md)
- [One stopped log made `--from-archive` refuse the whole cluster](bug-stopped-log-blocks-archive-recovery.md)
- [A copy of the store from before a recovery could not be recovered](bug-store-copy-predates-recovery.md)
- [A recovered database got no leader on a server with a damaged journal](bug-successor-elects-no-leader.md)
- [`--from-archive` returned a branch without its inherited pages](bug-successor-lacks-merged-shard.md)
- [`--from-archive` gave no warning for an import without its WAL](bug-successor-stays-pending.md)
- [A recovery from an older copy dropped a later database without naming it](bug-recovery-omits-later-database.md)
- [A takeover releases the log during the scrub after a recovery](bug-takeover-abandons-recovery-scrub.md)
- [After `--from-archive`, an open writer committed to `NAME-lost-ID`](bug-writer-commits-to-replaced-database.md)
- [One unreadable sector in a backup of the metadata stopped all backups](bug-unreadable-backup-stops-backups.md)

## Client libraries

- [A client refuses a leased LSN after a recovery of the metadata](bug-client-keeps-higher-retention-lsn.md)
- [A closed writer stays live while a forked child exists](bug-closed-writer-stays-live-after-fork.md)
- [C++ clients missed failovers, or could not connect, at long round trips](bug-cpp-client-fails-at-long-round-trip.md)
- [A child that is forked during a TLS handshake deadlocks](bug-fork-during-handshake-deadlocks-child.md)
- [A fork during a client's first lookup of a host name blocked the child](bug-fork-during-first-lookup-blocks-child.md)
- [The libraries refuse the first segment file of a new timeline](bug-libraries-refuse-promoted-segment.md)
- [The C++ library hung in a forked child](bug-library-hangs-after-fork.md)
- [A Python append with an unknown outcome raised UNAVAILABLE](bug-python-append-unknown-outcome.md)
- [A damaged record length ended Python's WAL chunks silently](bug-python-chunker-ignores-continuation-length.md)
- [The Python chunker reported a false gap in a recycled segment](bug-python-chunker-lacks-timeline.md)
- [The Python chunker continued into a former timeline's page](bug-python-chunks-include-former-timeline.md)
- [The Python client needs its credential files again after `close` or `fork`](bug-python-client-needs-credential-files.md)
- [The Python client failed if all nodes were distant](bug-python-fails-at-long-round-trip.md)
- [The Python client could not connect at a round trip of 1 s](bug-python-handshake-exceeds-silence-limit.md)
- [The Python client missed a failover if the controller was distant](bug-python-misses-failover-at-distant-controller.md)
- [The Python client kept reading from a replaced server](bug-python-read-ignores-failover.md)
- [A timed-out Python read delayed or failed later calls](bug-python-refresh-delays-healthy-calls.md)
- [One node that refused the credentials failed a Python call](bug-python-stops-at-refusing-seed.md)
- [A library's read waits for its retry timeout, and not for at most 5 s](bug-read-waits-for-retry-timeout.md)
- [`sdk::Writer::append` returned success for WAL that it dropped](bug-sdk-append-drops-wal.md)
- [Six small differences between the clients and their documents](bug-small-client-contract-violations.md)
- [The only writer was fenced by its own abandoned request](bug-writer-fences-itself.md)
- [Writers flooded a slow link with resends](bug-writer-floods-slow-link.md)

## Import, append and follow

- [An export that began during the validation of a refused import wrote no file](bug-export-during-validation-writes-nothing.md)
- [A log that ended with a segment switch accepted the WAL of a diverged source](bug-diverged-wal-accepted-after-switch.md)
- [The log followed a timeline that a second recovery had abandoned](bug-abandoned-timeline-is-followed.md)
- [`wal append` of a diverged source exited with 0](bug-append-accepts-uncompared-source.md)
- [`wal append` followed the timeline of a test restore](bug-append-follows-test-restore.md)
- [`wal append` omitted a `.partial` segment that was renamed meanwhile](bug-append-omits-renamed-partial-segment.md)
- [A repeated `wal append` fails after the log has passed a promotion](bug-append-refuses-ancestor-timeline.md)
- [`wal append` omitted the switch record before an abandoned segment](bug-append-stops-at-abandoned-segment.md)
- [`wal append` takes records of an abandoned timeline from a standby's `pg_wal`](bug-append-takes-abandoned-records.md)
- [`audit` failed on valid WAL after a backup without a manifest](bug-audit-fails-without-backup-manifest.md)
- [The owner of a backup could make its import store foreign files](bug-backup-links-evade-check.md)
- [A shard's catch-up never left a log follower whose disk was stalled](bug-catch-up-at-stalled-follower.md)
- [Settings of the source's command line were not restored](bug-command-line-settings-not-restored.md)
- [A flipped bit in a WAL page's timeline ends a database's log](bug-damaged-page-timeline.md)
- [A log without a base backup adopts a damaged timeline with its first record](bug-damaged-timeline-of-first-record.md)
- [`wal append` takes a damaged page timeline for a torn record](bug-damaged-timeline-taken-as-torn-tail.md)
- [Directly after an import, a diverged copy's WAL was accepted](bug-diverged-copy-after-import.md)
- [A `read` token gets the secrets of imports by 0.2.1 or earlier](bug-earlier-imports-keep-secrets.md)
- [An import accepted a tablespace archive without entries](bug-empty-tablespace-archive-is-accepted.md)
- [An import accepted a tablespace link to an empty directory](bug-empty-tablespace-directory.md)
- [An import that failed in its creation step left its database](bug-failed-creation-leaves-import.md)
- [`wal append` reported a gap in a promoted server's `pg_wal`](bug-false-gap-after-promotion.md)
- [`wal follow` aborted when its standard error could not be written](bug-follower-aborts-on-output-error.md)
- [A standby could not shut down while `wal follow` streamed from it](bug-follower-blocks-standby-shutdown.md)
- [`follower` ran out of descriptors when it was started from a shell](bug-follower-descriptor-limit.md)
- [`wal follow` exited while a standby replayed a timeline switch from the archive](bug-follower-exits-during-archive-recovery.md)
- [The `follower` service fenced the import of a database that it lists](bug-follower-fences-import.md)
- [A running follower moved to the branch that had taken its database's name](bug-follower-moves-to-renamed-branch.md)
- [Unresponsive sources stalled the healthy databases of a `follower`](bug-follower-shared-thread-pool.md)
- [`wal follow` into an empty database skipped the WAL of its slot](bug-follower-skips-slot-wal.md)
- [`wal follow` ignored its startup timeout and signals while the cluster was unavailable](bug-follower-startup-without-cluster.md)
- [The end of another backup lowers the consistency point of a standby's backup](bug-foreign-backup-end.md)
- [`wal append` ignored a history file without a segment](bug-history-file-without-segment.md)
- [A retried follower leaves its slot if the backup has a manifest](bug-history-refusal-leaves-slot.md)
- [A replaced follower that has not appended yet fences its successor](bug-idle-follower-fences-successor.md)
- [An import relied on a slot that another follower advanced](bug-import-adopts-slot-of-other-follower.md)
- [An import needed three times the size of a server log in memory](bug-import-holds-whole-log-file.md)
- [An import that was killed before its first chunk served zeros](bug-import-killed-before-first-chunk.md)
- [An import stored an inactive `pg_hba.conf`](bug-import-stores-inactive-hba.md)
- [A copy admitted clients that its source rejects](bug-copy-applies-outdated-rules.md)
- [An import stored passwords and the targets of symbolic links](bug-import-stores-secrets.md)
- [In a store outage, the shard of an imported database never fails back](bug-imported-database-never-fails-back.md)
- [A restored server ran on the source's data directory](bug-included-file-names-source-directory.md)
- [An import omitted a configuration file that starts with an IPv6 address](bug-ipv6-setting-taken-for-password-file.md)
- [`wal append` failed if a listed file of a running server disappeared](bug-listed-wal-file-disappears.md)
- [A segment file that the source had lost was imported as zeros](bug-lost-segment-is-restored-as-zeros.md)
- [A `wal_level=minimal` period in a database of 0.1.0 can leave no trace](bug-minimal-wal-in-old-images.md)
- [Moving a database in lost commits if the log was unavailable during the source's shutdown](bug-move-in-loses-commits.md)
- [A move-in lacks the commits of a source that has run again](bug-move-in-misses-restarted-source.md)
- [A preloaded library ran with defaults in place of its omitted settings](bug-omitted-settings-grant-more.md)
- [An import stored a logged password on a statement's continuation line](bug-password-on-continuation-line.md)
- [`wal follow` ignored its startup timeout on a standby before the backup's end](bug-read-ahead-waits-for-lagging-standby.md)
- [`wal append` reported corruption for a standby's healthy `pg_wal`](bug-recycled-bytes-in-standby-wal.md)
- [A refused follower drops the slot of another server](bug-refused-follower-drops-other-slot.md)
- [A refused follower left its new replication slot](bug-refused-follower-leaves-slot.md)
- [A refused first read prevents the prefetch of the tablespace check](bug-refused-read-skips-tablespace-prefetch.md)
- [`verify` and `restore` of 0.2.0 fail on some databases that 0.2.1 has imported](bug-released-commands-fail-on-new-imports.md)
- [The first read of a released import needs the shard of the control page](bug-released-import-needs-control-page-shard.md)
- [A reload that changes only `controller` restarts a fenced follower](bug-reload-restarts-fenced-follower.md)
- [A follower leaves its new slot on a server that lacks the log's next WAL](bug-removed-wal-leaves-slot.md)
- [A follower that the service restarted fenced its successor](bug-restarted-follower-fences-successor.md)
- [A follower that is refused after a retry leaves its slot](bug-retried-follower-leaves-slot.md)
- [The filter of secrets damaged valid configuration, and missed some passwords](bug-secret-filter-damages-configuration.md)
- [An import of a standby reuses a slot that does not retain the backup's WAL](bug-slot-ahead-of-backup.md)
- [A failed import leaves its slot if `--source` has a socket and a list of addresses](bug-slot-reconnect-fails-with-address-list.md)
- [An import accepted the loss of the first SLRU segment after a wraparound](bug-slru-check-ignores-wraparound.md)
- [The SLRU check missed a lost segment with more than 2^31 multixact members in use](bug-slru-check-of-wide-member-range.md)
- [A backup without WAL could lack `pg_xact` unnoticed](bug-slru-check-without-start-checkpoint.md)
- [A standby's backup without WAL is refused after a late SLRU truncation](bug-slru-truncation-after-min-recovery-point.md)
- [A valid backup was refused if VACUUM truncated an SLRU during it](bug-slru-truncation-during-backup.md)
- [`--source` failed at a damaged visibility map page](bug-source-import-refuses-damaged-map-page.md)
- [`--source` refused a torn page with its old header](bug-source-import-refuses-torn-page.md)
- [`--source` accepted an invalidated slot](bug-source-import-reuses-lost-slot.md)
- [`--source` omitted the check of the current SLRU pages](bug-source-import-without-slru-check.md)
- [A restore keeps `ssl = on` if the backup lacks `postgresql.auto.conf`](bug-ssl-stays-on-without-key.md)
- [`wal append` reports a diverged history for a standby that is behind the log](bug-stale-standby-taken-as-diverged.md)
- [A restored server does not start because of the two-phase file of an ended transaction](bug-stale-two-phase-file.md)
- [A restore lacks the first commit timestamps of a standby's backup](bug-standby-backup-hides-commit-timestamps.md)
- [`pd_lsn` differed from stock recovery for a standby's backup](bug-standby-backup-hint-logging.md)
- [A valid backup of a standby never took its WAL](bug-standby-backup-refuses-its-wal.md)
- [The import of a standby requires transaction state from after the backup's start](bug-standby-backup-slru-check.md)
- [A standby that had not followed a promotion counted as diverged](bug-standby-behind-promotion.md)
- [An empty tablespace was refused or accepted according to its file type](bug-tablespace-check-depends-on-link.md)
- [A tar backup without WAL could still lack its in-place tablespace](bug-tablespace-check-needs-wal.md)
- [`--source` failed if a tablespace was created meanwhile](bug-tablespace-created-during-import.md)
- [An import refuses a tar backup during which a tablespace was dropped](bug-tablespace-dropped-during-backup.md)
- [A malformed `tablespace_map` crashed the import](bug-tablespace-map-stack-overflow.md)
- [A size in a user's tablespace of a complete import needs another shard](bug-tablespace-read-needs-other-shard.md)
- [A tar backup was imported without its in-place tablespace](bug-tar-backup-lacks-in-place-tablespace.md)
- [A tar import stored the main fork of an unlogged table](bug-tar-import-keeps-unlogged-forks.md)
- [`restore --time` accepted a time up to 1 s before the backup](bug-time-before-backup.md)
- [A timeline that forked during the base backup was accepted](bug-timeline-fork-within-backup.md)
- [A restore lacks commit timestamps after a promotion that starts their tracking](bug-timestamps-after-promotion.md)
- [An import refused a healthy backup that an index build spanned](bug-torn-page-of-index-build.md)
- [A lagging follower did not pass two promotions in one segment](bug-two-promotions-in-one-segment.md)
- [`wal follow` took unflushed WAL for a diverged history](bug-unflushed-wal-taken-as-diverged.md)
- [An overlay loses its unfetched pages after its lease has expired](bug-unmounted-overlay-loses-pages.md)
- [`wal append --until-lsn` with the primary's LSN takes abandoned records of a lagging standby](bug-until-lsn-of-primary-takes-abandoned-records.md)
- [`wal append --until-lsn` took abandoned records from a lagging standby](bug-until-lsn-takes-abandoned-records.md)
- [Three kinds of valid backups and archives were refused](bug-valid-backups-and-archives-refused.md)
- [A tar archive with a zeroed end was imported if its manifest had no checksums](bug-zeroed-tar-without-checksums-is-imported.md)
- [An import skipped a tablespace that the manifest omitted](bug-unlisted-tablespace-is-skipped.md)
- [A backup that spans `CREATE TABLESPACE` was refused on another machine](bug-dangling-tablespace-link-is-refused.md)
- [`verify` reports corruption while the retention LSN is within the base backup](bug-verify-starts-within-backup.md)
- [A restarted `wal follow` appends undone WAL to the branch that has its database's name](bug-wal-follow-moves-to-renamed-branch.md)
- [Zeros in a later header ended a tablespace's archive](bug-zeroed-header-ends-tablespace-archive.md)

## Verification and quarantines

- [`audit` exited with status 0 although a page was unreadable](bug-audit-ignores-unreadable-key.md)
- [`audit` passed for a page that every read refused](bug-audit-omits-page-without-value.md)
- [`audit` skipped a window whose start had expired](bug-audit-skips-window.md)
- [A branch served a version that the log of its idle parent contradicted](bug-branch-ignores-idle-parent.md)
- [The writer of a branch made pages of its parent and siblings unreadable](bug-branch-writer-quarantines-parent.md)
- [A split's child kept the quarantine entries of its sibling](bug-child-keeps-quarantine-of-sibling.md)
- [A reopened shard answered before it had ingested new evidence](bug-closed-shard-misses-evidence.md)
- [A compute does not report a page that replay has computed wrongly](bug-compute-reports-no-replay-mismatch.md)
- [A database copy of a quarantined page was served](bug-copy-of-quarantined-page.md)
- [After a split, a damaged earlier version fails the copy of an intact page](bug-damaged-version-fails-database-copy.md)
- [A damaged earlier version made a page with an intact image unreadable](bug-damaged-version-fails-later-image.md)
- [The deletion of a parent did not wait for a slow check of its evidence](bug-deletion-ignores-incomplete-check.md)
- [A quarantine that a truncation had ended returned in a second copy](bug-ended-quarantine-returns-in-copy.md)
- [A quarantine that a truncation had ended returned](bug-ended-quarantine-returns.md)
- [A version that failed in a database copy was served by its source](bug-evidence-in-database-copy.md)
- [Another replica serves a failed page until the finding is final](bug-failed-page-is-served-until-final.md)
- [An FSM leaf stays quarantined after its heap page has passed the recheck](bug-fsm-entry-outlasts-heap-entry.md)
- [An FSM read checked versions from which no slot came](bug-fsm-read-checks-unused-version.md)
- [An FSM read skips queued evidence against layers without FSM entries](bug-fsm-read-skips-evidence-in-old-layers.md)
- [One broken link between two shard servers stops FSM reads and retention](bug-fsm-reads-need-direct-link.md)
- [FSM reads waited for an unreachable shard that they did not need](bug-fsm-reads-wait-for-unrelated-shard.md)
- [FSM reads of cached layers waited behind stalled ones](bug-fsm-reads-wait-in-store-outage.md)
- [An FSM slot comes from a version that has failed verification](bug-fsm-slot-of-failed-version.md)
- [A replica that is cut off serves a page that another has failed](bug-isolated-replica-misses-quarantine.md)
- [A manifest repair dropped the quarantine](bug-manifest-repair-drops-quarantine.md)
- [A third shard's quarantine aborted the merge of two healthy shards](bug-merge-counts-other-shards-quarantine.md)
- [Healthy pages are refused beyond 8,192 failed keys](bug-merged-quarantine-ranges.md)
- [A sealed shard that is cut off served a failed page for up to a second](bug-quarantine-delivery-delay.md)
- [The runbook's remedy cleared neither the alert nor `scrub`'s failure](bug-quarantine-outlives-its-remedy.md)
- [Without etcd, a child's quarantine made its parent's healthy pages unreadable](bug-quarantine-recheck-needs-etcd.md)
- [A quarantine stays pending beside an unrepairable layer](bug-quarantine-stays-pending-beside-damage.md)
- [A restart cleared the quarantine's gauge](bug-quarantine-unreported-after-restart.md)
- [A read lease outlasted the suspension of its machine](bug-read-lease-outlasts-suspension.md)
- [A read skipped its pending evidence while a layer was damaged](bug-read-skips-evidence-in-damaged-layer.md)
- [A manifest that was rebuilt from the log lost the findings of audits](bug-rebuilt-manifest-loses-findings.md)
- [A repair from the log discarded the FSM images of retention](bug-repair-loses-fsm-images.md)
- [Replay errors without evidence are served](bug-replay-errors-without-evidence.md)
- [`restore --time` calls a shard's replayed LSN the whole log](bug-replayed-lsn-taken-as-log-end.md)
- [A quarantine found during an outage was lost at a restart](bug-restart-drops-unpublished-quarantine.md)
- [Retention discarded evidence that the verifier had not reached](bug-retention-discards-pending-evidence.md)
- [`scrub` failed for a layer that it also listed as repaired](bug-scrub-keeps-finding-of-former-primary.md)
- [`scrub --report-only` omits a quarantine while a requested pass runs](bug-scrub-report-during-pass-omits-quarantine.md)
- [`scrub --report-only` omits a quarantine after a restart](bug-scrub-report-omits-quarantine.md)
- [A sealed shard served a page that the log of its idle child contradicted](bug-sealed-shard-ignores-idle-successor.md)
- [A sealed shard served a page that its successor had quarantined](bug-sealed-shard-misses-quarantine.md)
- [A sealed shard reads every later finding before its first read](bug-sealed-shard-reads-every-finding.md)
- [A split child served a page that its parent quarantined after the split](bug-split-child-misses-quarantine.md)
- [A failed page was served after the log servers had restarted with the shard server](bug-stale-commit-index-ends-evidence-wait.md)
- [A restarted shard served a failed page while it caught up](bug-unflushed-evidence-after-restart.md)
- [An audit's finding during an outage was lost at a restart](bug-unpublished-audit-finding.md)
- [An upgrade dropped the images that awaited verification](bug-upgrade-drops-pending-evidence.md)
- [After an upgrade, a sealed shard serves a page that 0.2.1 had failed just before a kill](bug-upgrade-serves-page-failed-before-kill.md)
- [`VACUUM` does not always end the quarantine of an FSM leaf](bug-vacuum-keeps-fsm-quarantine.md)
- [`verify` needed memory for the whole of its largest relation](bug-verify-exceeds-memory-for-large-relation.md)
- [`verify` exceeded its memory limit with many databases](bug-verify-exceeds-memory.md)
- [`verify` and `audit` failed when the log's start was released](bug-verify-loses-log-start.md)
- [A warm replica served a page that its primary had quarantined](bug-warm-replica-misses-quarantine.md)

## Corruption, scrub and repair

- [An FSM read got `corruption` while a manifest was being repaired](bug-fsm-read-ignores-manifest-repair.md)
- [Bit rot on the disk of MinIO counted as an outage](bug-bit-rot-in-s3-server.md)
- [The repair of a branch's manifest without its backup never ends](bug-branch-manifest-repair-never-ends.md)
- [A damaged manifest that the controller found was not repaired](bug-controller-finds-damaged-manifest.md)
- [A damaged last frame was taken for a torn tail](bug-damaged-last-frame-taken-as-torn.md)
- [Damage of a repair's own output counts as the absence of a source](bug-damaged-repair-output-gives-corruption.md)
- [A flipped bit in the file of spilled barriers aborts the shard server](bug-damaged-spill-file-aborts-server.md)
- [Fetched pages whose writeback had failed read as zeros](bug-failed-writeback-reads-zeros.md)
- [A bit flip in a heap outline became a stored FSM value](bug-heap-outline-without-checksum.md)
- [The libraries reported a timeout for a failed page at an insert LSN](bug-insert-lsn-hides-corruption.md)
- [The rebuild of thousands of keys caused failovers without end](bug-key-rebuild-blocks-event-loop.md)
- [A listing of a mount consumed the error that `sync -f` had to report](bug-listing-consumes-writeback-error.md)
- [A long chain skipped the check for a lost image of a copy](bug-long-chain-skips-lost-image.md)
- [Damage that the log can partly repair fails reads for an hour](bug-partial-repair-waits-an-hour.md)
- [A lost barrier file blocks a drain](bug-lost-barrier-file-blocks-drain.md)
- [A lost block hides another layer's pending repair from the scrub](bug-lost-block-hides-pending-repair.md)
- [One lost block with the control page failed every read of a database](bug-lost-control-page-fails-all-reads.md)
- [An FSM key of a copied database fails with `LSN too old` after the loss of its image](bug-lost-image-of-unmaterialized-copy.md)
- [While one layer is lost, a repairable one gives `corruption`](bug-lost-layer-fails-repairable-read.md)
- [`metadata recover` undoes a repair whose manifest is lost too](bug-lost-manifest-undoes-repair.md)
- [Partly fixed: a lost block of sizes also fails relations that are created later](bug-lost-size-block-fails-new-relations.md)
- [A merge found a damaged layer, and caused no repair](bug-merge-ignores-damaged-layer.md)
- [Bit rot in a manifest on MinIO counted as throttling](bug-minio-reports-bit-rot-as-throttling.md)
- [A later pass overwrites the error of a scrub](bug-next-pass-overwrites-scrub-error.md)
- [With four log servers, a replaced disk was ready before its replicas were rebuilt](bug-ready-during-rebuild-elsewhere.md)
- [A rebuild ended a quarantine without changing the page](bug-rebuild-releases-unchanged-page.md)
- [The log is released before a failed repair is retried](bug-release-precedes-repair-retry.md)
- [The repair of a merged shard's layer brought back a dropped relation](bug-repair-after-merge-restores-dropped-pages.md)
- [A repair during the materialization of a copy turned pages into zeros](bug-repair-during-materialization.md)
- [A repair shrank a table of a copied database from 1,000 pages to 300](bug-repair-loses-base-of-copied-key.md)
- [A repair from the log exposed FSM pieces of a dropped relation](bug-repair-narrows-drop-barrier.md)
- [A repair from the log leaves a shared layer damaged for the other shards](bug-repair-omits-sibling.md)
- [After one database copy, no younger layer could be repaired from the log](bug-repair-refused-after-database-copy.md)
- [A second repair served a copied page without its inherited content (fixed)](bug-repair-resets-folded-lsn.md)
- [A failed repair delayed all repairs of its shard by up to 15 minutes](bug-repair-retry-delay.md)
- [Several repairable layers fail a read with `corruption`](bug-repairable-layers-give-corruption.md)
- [After `--from-archive`, the complete archive repairs no inherited layer](bug-replaced-log-repairs-no-layer.md)
- [The hour before a block counts as lost started again at each restart](bug-restart-repeats-repair-timeout.md)
- [A replaced primary of a retired shard answered with `corruption`](bug-retired-shard-reports-corruption.md)
- [`scrub` succeeded although a shard could not repair a shared layer](bug-scrub-hides-shared-layer.md)
- [A scrub left damage in the cached files of shards that had moved away](bug-scrub-misses-unused-cached-files.md)
- [`scrub` did not end while databases were being created](bug-scrub-never-ends-during-creations.md)
- [`scrub` passed although it could not replace an outdated backup](bug-scrub-passes-with-outdated-backup.md)
- [`scrub` repeats its pass after each split](bug-scrub-repeats-after-each-split.md)
- [A scrub deleted the last copy of a layer that a split's children had inherited](bug-scrub-evicts-copies-of-new-shards.md)
- [A scrub report omits the error of the last pass](bug-scrub-report-omits-last-pass.md)
- [A scrub reported a collected manifest as damage](bug-scrub-reports-collected-manifest.md)
- [Each scrub of one database restarted the periodic pass](bug-scrub-restarts-periodic-pass.md)
- [Just after a restart of the log servers, `scrub` passed without reading the archive](bug-scrub-skips-log-without-leader.md)
- [`scrub` passed without reading the shards of a server that was marked as lost](bug-scrub-skips-lost-server.md)
- [`scrub` succeeded although it had skipped a shard that moved](bug-scrub-skips-moved-shard.md)
- [`scrub` skipped a shard that left and returned, or was not attached](bug-scrub-skips-returning-shard.md)
- [A secondary fails reads of a repairable block, and starts no repair](bug-secondary-hides-damage.md)
- [A warm replica hides the primary's final `corruption` from the C++ client](bug-secondary-masks-final-corruption.md)
- [An unreadable entry of one replica blocked elections](bug-unreadable-entry-blocks-elections.md)
- [One unreadable sector kept a log server from starting](bug-unreadable-journal-sector.md)
- [An unreadable sector of a stored layer was never repaired](bug-unreadable-stored-layer.md)
- [An unreadable sector of an unpublished layer stopped its shard](bug-unreadable-unpublished-layer.md)

## Retention and leases

- [Consecutive merges stop retention](bug-consecutive-merges-stop-retention.md)
- [Short-lived branches prevent the erasure of a deleted ancestor](bug-branch-churn-blocks-erasure.md)
- [A branch releases its own log without reading back a merged layer](bug-branch-releases-log-of-merged-layer.md)
- [The collection of objects aborted merges under load](bug-collection-aborts-merge.md)
- [A layer that is damaged between its read-back and the release is lost](bug-damage-between-read-back-and-release.md)
- [The deletion of a parent drops evidence against the pages of its branch](bug-deletion-drops-unchecked-evidence.md)
- [A controller whose clock was ahead deleted leased and retained history](bug-fast-clock-expires-history.md)
- [The first transaction after an idle retention window gets no lease](bug-first-transaction-gets-no-lease.md)
- [A controller that was paused across a recovery deleted recovered layers](bug-former-controller-collects.md)
- [Two FSM reads a second stop retention under steady writes](bug-fsm-reads-stall-retention.md)
- [On a full store, a parent cannot be deleted once its shard has filled its disk](bug-full-store-blocks-deletion-of-parent.md)
- [On a full store, the deletion of a parent can free nothing](bug-full-store-keeps-deleted-parent.md)
- [A clock that was ahead for 3 s stopped retention](bug-future-sample-stops-retention.md)
- [A slot that PostgreSQL 18 has invalidated as idle stops retention](bug-idle-invalidated-slot-stops-retention.md)
- [A log server that was cut off uploads a deleted database's log, which is never erased](bug-late-upload-survives-deletion.md)
- [A running command lost its lease in an outage of the controllers](bug-lease-expires-in-controller-outage.md)
- [`database lease` succeeds for an LSN that is not readable](bug-lease-of-unreadable-lsn-succeeds.md)
- [A full quota of leases prevents the start of a read replica](bug-lease-quota-prevents-replica-start.md)
- [Leases above an hour timed out on a slow object store](bug-leases-time-out-on-slow-store.md)
- [Overlapping leases stopped retention for ever](bug-overlapping-leases-stop-retention.md)
- [The deletion of a parent makes repairable damage of its branch permanent](bug-parent-deletion-loses-branch-pages.md)
- [Polling `database show --times` stopped retention](bug-polling-times-stops-retention.md)
- [The manual's `pg_receivewal` command stops retention](bug-receivewal-stops-retention.md)
- [The release of a parent's log loses pages of its branch](bug-release-ignores-branches.md)
- [`release-lease` reported success although it released nothing](bug-release-reports-false-success.md)
- [An overlay mounts in an outage although its lease was released](bug-released-lease-stays-recorded.md)
- [`set-retention` and `release-lease` time out on a slow object store](bug-retention-changes-time-out.md)
- [Retention cannot free a full object store](bug-retention-needs-free-space.md)
- [A short retention window left `--from-archive` no LSN to recover](bug-retention-passes-archive.md)
- [Settings that 0.3.0 has saved keep the source's lines](bug-saved-settings-of-release-keep-source-lines.md)
- [`scrub` passed with a damaged backup of a deleted parent](bug-scrub-skips-backup-of-deleted-parent.md)
- [A warm replica never adopted the FSM images of retention](bug-secondary-misses-retention-images.md)
- [Damage to an object whose log has been deleted loses its pages](bug-single-copy-after-release.md)
- [A slot whose creation outlasts the retention window cannot be read](bug-slot-creation-outlasts-retention.md)
- [`restore --time` was refused while retention advanced](bug-time-refused-during-retention.md)
- [`restore --time` read 262,000 status pages near a wraparound](bug-time-search-reads-unused-status-pages.md)
- [`wal serve` holds no lease for a client in the segment of the retention LSN](bug-wal-serve-gets-no-lease.md)

## Upgrades and formats

- [Three stored formats changed without a new version](bug-formats-changed-without-a-version.md)
- [Messages changed within protocol version 4](bug-messages-changed-without-a-version.md)
- [A rolling upgrade from 0.2.0 stopped appends](bug-rolling-upgrade-stops-appends.md)
- [One page had two values of `pd_lsn` after the upgrade from 0.1.0](bug-upgrade-changes-page-lsn.md)
- [After the upgrade, a journal did not open on a full disk](bug-upgraded-journal-on-full-disk.md)

## Memory and overload

- [Seeds of the simulator that fail after the last fix](bug-seeds-after-last-fix.md)
- [Drop barriers took 860 MiB of a server with 256 MiB](bug-barriers-exceed-memory-budget.md)
- [One writer could keep a worker's bulk permit for ever](bug-bulk-permit-starvation.md)
- [A shard server's failover takes all log servers above their memory budgets](bug-catch-up-exceeds-memory-budget.md)
- [The connections of one token took a shared server far above its budget](bug-connections-exceed-memory-budget.md)
- [A catch-up slowed the writer more with each pause of its pressure](bug-catch-up-pressure-compounds.md)
- [A read of a long chain of database copies ended every shard server](bug-copy-chain-overflows-stack.md)
- [The expiry of a database copy takes a shard server above its memory budget](bug-copy-expiry-exceeds-memory-budget.md)
- [A failed allocation on the client's thread aborts the program](bug-failed-allocation-aborts-client.md)
- [Large appends of many databases exceed a small memory budget](bug-large-appends-of-many-databases-exceed-budget.md)
- [Excess appends took servers of 128 MiB beyond their budget](bug-excess-appends-exceed-memory-budget.md)
- [Appends above a shard server's capacity fail reads](bug-excess-appends-fail-reads.md)
- [One read request takes gigabytes](bug-history-request-exhausts-memory.md)
- [The history of one FSM slot group takes a server above its budget](bug-fsm-history-exceeds-memory-budget.md)
- [One valid record can exceed any memory budget](bug-large-record-exceeds-memory-budget.md)
- [Copies of layers starve reads on a slow link](bug-layer-copies-starve-reads.md)
- [Queued reads exhaust a shard server's memory](bug-queued-reads-exhaust-memory.md)
- [Under a rate limit, a large append times out although it is committed](bug-rate-limit-fails-large-append.md)
- [One `SlowDown` limits an idle worker until its next failover](bug-rate-limit-never-expires.md)
- [The readers of one large record take a log server above its budget](bug-readers-of-large-record-exceed-memory.md)
- [Slow calls make a fleet collapse](bug-route-polling-overloads-controller.md)
- [Reads stay slow after an overload, beside a branch](bug-slow-reads-after-overload-with-branch.md)
- [FSM reads do not recover after an overload or a failover](bug-slow-recovery-after-overload.md)
- [Small records that each create a state page exceeded a shard server's memory budget](bug-state-records-exhaust-memory.md)
- [An outage of the object store stops small appends while the journal has space](bug-unarchived-entries-exhaust-log-memory.md)
- [Cache misses overload a shard whose data exceeds its memory](bug-unbounded-cache-misses.md)
- [A leader of many logs exceeds its memory budget without its followers](bug-uncommitted-entries-exceed-memory-budget.md)
- [Connections with unread replies exceeded the memory budget](bug-unread-replies-exceed-memory-budget.md)
- [An append of 4 MiB took gigabytes on four servers](bug-zeroed-state-pages-exhaust-memory.md)

## The object store and etcd

- [A shard server that lost etcd during ingest kept its shards](bug-attached-shard-without-etcd.md)
- [A directory store that blocked stopped appends, cached reads and restarts](bug-blocked-directory-store.md)
- [Nothing fails over without etcd or a controller](bug-control-plane-outage-blocks-calls.md)
- [An active controller that could read from S3, but not upload, kept its term](bug-controller-cannot-upload.md)
- [An active controller that alone lacked the object store, or all servers of a role, kept its term](bug-controller-without-object-store.md)
- [Lost replies of etcd made a creation time out](bug-creation-outlasts-lost-etcd-replies.md)
- [Dead idle connections kept a reachable S3 store unusable for two minutes](bug-dead-idle-connections-prolong-store-outage.md)
- [A deleted database left the files of interrupted uploads](bug-deleted-database-leaves-uploads.md)
- [A DNS timeout for the S3 host blocked all requests to etcd](bug-dns-timeout-blocks-etcd.md)
- [A failover during an outage of the object store ended cached reads](bug-failover-drops-cache-in-store-outage.md)
- [A worker that has not uploaded yet stops ingesting in a long outage of etcd](bug-first-upload-needs-etcd.md)
- [Three waits for an operator did not name the operator's step](bug-outages-name-no-remedy.md)
- [A full etcd is not reported](bug-full-etcd-is-silent.md)
- [A deletion could not free a full object store](bug-full-store-cannot-be-freed.md)
- [Invalid credential files cut a running node off from etcd](bug-invalid-credentials-cut-off-etcd.md)
- [Appends stopped under a log leader that alone lacks the object store](bug-leader-without-store-stops-appends.md)
- [A log leader that alone lacked the object store stopped log reads and collection](bug-log-leader-without-object-store.md)
- [A long outage of etcd stopped ingest](bug-long-etcd-outage-stops-ingest.md)
- [The S3 requests of an upload grow with the number of workers](bug-marker-requests-grow-with-workers.md)
- [A move during an outage of the object store removed the only replica that could serve](bug-move-during-store-outage.md)
- [No alert covered a store that refuses the log's archive](bug-no-alert-for-read-only-store.md)
- [`node` commands timed out on a slow object store](bug-node-commands-time-out-on-slow-store.md)
- [Nodes could run on two copies of the object store](bug-nodes-on-two-copies-of-the-store.md)
- [A replaced controller took the object store for an outdated copy](bug-replaced-controller-reports-outdated-store.md)
- [After a rollback of its disk, a worker accepted an outdated copy of the store](bug-outdated-marker-file.md)
- [A node started with an `etcd-client.key` that all users could read](bug-readable-etcd-key.md)
- [A store that refused all uploads moved a shard from server to server](bug-refused-uploads-move-shards.md)
- [An idle or restarted shard could not serve its cached layers without the object store](bug-reopened-shard-needs-object-store.md)
- [One lost reply of etcd made a cluster refuse its own object store](bug-repeated-etcd-request-reports-conflict.md)
- [A replacement of the object store ended the servers that had just started](bug-replaced-store-stops-new-servers.md)
- [A replacement of the object store ends an uploader that has just started](bug-replaced-store-stops-new-uploader.md)
- [A node restarts with a nonexistent bucket](bug-restart-accepts-missing-bucket.md)
- [A restored layer is reported as damaged after a scrub has passed it](bug-restored-layer-is-reported-again.md)
- [A mistyped S3 location became a local directory](bug-s3-location-becomes-directory.md)
- [An S3 status of 403 was a final error, and stopped a restart](bug-s3-refusal-is-final.md)
- [A shard server that could read from S3, but not upload, kept its shards](bug-shard-server-cannot-upload.md)
- [A silent first address of a host name hid its other addresses](bug-silent-address-hides-other-addresses.md)
- [The slow name lookups of a dead server blocked all other new connections](bug-slow-lookup-blocks-other-connections.md)
- [A store that was slow for everybody made shards alternate between servers](bug-slow-store-moves-shards.md)
- [SIGTERM takes 25 s while etcd is silent](bug-stop-waits-for-silent-etcd.md)
- [Under load, an outdated copy became the cluster's object store](bug-unrecorded-marker-validates-copy.md)
- [The upload probe delays the replacement of a controller that lacks the log servers](bug-upload-probe-delays-reports.md)
- [Shards moved after an outage of the whole store had ended](bug-upload-probes-share-one-object.md)
- [Uploads that reached a foreign S3 server counted as stored](bug-upload-to-foreign-s3-server.md)
- [A shard server with an uppercase letter in its name stays degraded](bug-uppercase-name-fails-upload-probe.md)
- [Reads fail after the loss of a zone if the object store cannot carry them](bug-zone-loss-saturates-object-store.md)
- [Damage to an archive object after its read-back loses a shard's unflushed log](bug-archive-damage-loses-unflushed-tail.md)
- [A copy that has turned to the object store does not return to its peer in an outage](bug-diverted-copy-waits-for-store.md)

## The log

- [The search for a branch point aborted a log server](bug-branch-point-search-aborts-log-server.md)
- [One flipped bit in an archive object ended an idle database](bug-archive-is-only-copy-of-tail.md)
- [An upload for retention reported an intact archive as damaged](bug-archiving-for-retention-reports-damage.md)
- [A mount took bits whose sync had failed as durable](bug-cached-bits-taken-as-durable.md)
- [A catch-up left a source that was still sending a large entry](bug-catch-up-abandons-large-entry.md)
- [A catch-up with large entries hardly advanced on a slow link](bug-catch-up-on-slow-link.md)
- [Commits stall after each split](bug-commits-stall-after-split.md)
- [A last entry that was damaged on all replicas shortened the log without an error](bug-damaged-last-entry-shortens-log.md)
- [A client that streamed from a compute could keep WAL that the log contradicts](bug-direct-stream-contradicts-log.md)
- [A draining log server blocked the rebuild of another one's empty disk](bug-drain-blocks-log-repair.md)
- [An election filled a journal's disk](bug-election-fills-journal-disk.md)
- [Small appends left a log worker full for good](bug-entry-limit-stops-log-worker.md)
- [An entry never expired after a series of copies was dropped](bug-entry-of-dropped-copies.md)
- [The first read of an imported database needs the control page or the log's leader](bug-first-read-needs-control-page-or-leader.md)
- [A former disk passed as current after a detected rollback](bug-former-disk-passes-as-current.md)
- [A full link caused elections, and streams moved back and forth](bug-full-link-causes-elections.md)
- [`wal_fuzz` did not test the log's validation](bug-fuzzer-skipped-log-validation.md)
- [An idle shard serves no page without a current log replica](bug-idle-shard-needs-log-replica.md)
- [A log stopped for good although two of its three disks were intact](bug-leader-removes-voter-without-majority.md)
- [A leader with slow links to its followers kept its logs](bug-leader-with-slow-links-stays.md)
- [A long tail left the journals up to a minute before its flush](bug-long-tail-expires-before-flush.md)
- [The probe of a leader with a full link delayed the move of a stream](bug-probe-of-full-leader-delays-move.md)
- [One failed read of `durable-end` made an intact journal count as lost](bug-read-error-of-durable-end.md)
- [Reads of cached pages stop when their log has no majority](bug-reads-need-log-majority.md)
- [A dead log follower slowed a sealed shard's relayed reads to one a second](bug-relay-returns-to-broken-link.md)
- [Removed log servers delayed the relay around a broken link](bug-relay-tries-removed-log-servers.md)
- [A restart reset the deadline of the archive](bug-restart-postpones-archiving.md)
- [A restarted leader dropped the tail of a shard that was down](bug-restarted-leader-drops-unreported-tail.md)
- [A log with one server down waits after its leader restarts](bug-restarted-leader-needs-third-replica.md)
- [Restarts on a full disk used up the journal's reserve](bug-restarts-use-up-journal-reserve.md)
- [The journal's cleaner counted through 2^32 skipped segment numbers](bug-cleaner-visits-skipped-segments.md)
- [A rolled-back and a lost disk shortened a log without an error](bug-rollback-shortens-log.md)
- [A rolled-back log leader made a shard serve a failed page](bug-rolled-back-leader-reports-empty-tail.md)
- [A second `node mark-lost` ends a log whose three disks are intact](bug-second-mark-lost-stops-log.md)
- [A secondary that was ahead of the last log replica served no page](bug-secondary-ahead-of-log-replica.md)
- [Leaders rotate if all disks of a log are very slow](bug-slow-disks-rotate-leaders.md)
- [A candidate that could not win its election was never replaced](bug-stalled-election-is-never-replaced.md)
- [Every node was ready while a log had stopped for good](bug-stopped-log-is-not-reported.md)
- [A log that had stopped before the first copy of its journal's end accepted any older disk](bug-stopped-log-without-copy-accepts-old-disk.md)
- [A superseded leader refused valid appends with a final error](bug-superseded-leader-refuses-valid-append.md)
- [A journal dropped an unflushed tail after 10 minutes of an outage](bug-tail-pin-expires.md)
- [A controller's stop ends a log server's wait for its peer](bug-takeover-ends-wait-for-log-peer.md)
- [One unreadable journal entry drops all earlier ones without a read-back](bug-unreadable-entry-trims-journal.md)
- [An unacknowledged deletion can revive a stale copy of the log](bug-unacknowledged-deletion-revives-stale-log.md)

## Shards, placement and failover

- [Barriers reach shards that own no page of them](bug-barriers-reach-every-shard.md)
- [A command that times out at the active controller reports the standby's refusal](bug-error-names-standby.md)
- [`PagestoreReadsFailing` misses requests that fail as a whole](bug-failed-requests-raise-no-alert.md)
- [Two simulated clusters do not settle in time after their faults](bug-two-seeds-recover-slowly.md)
- [Each rejoin postponed the rejoins of all shards of its database](bug-rejoin-postpones-other-shards.md)
- [The tail spool kept its files on a full disk](bug-tail-spool-keeps-disk-space.md)
- [Automatic splits stop at 1,024 entries of a map](bug-automatic-splits-stop-at-map-limit.md)
- [Brief common outages made a standby take the term](bug-brief-outages-cause-takeover.md)
- [A primary that could not reach the log's leader did not slow the writer](bug-cut-off-primary-does-not-slow-writer.md)
- [A cut-off primary was never replaced under a large backlog](bug-cut-off-primary-stalls-successor.md)
- [A shard with a warm replica lost both when all servers were cut off](bug-cut-off-warm-replica-is-dropped.md)
- [A shard server without etcd, the object store or disk space kept its shards](bug-degraded-shard-server.md)
- [A brief pause under a busy log leaves a shard on a server that cannot serve it](bug-degraded-successor-stays-primary.md)
- [With a draining log server, a member that cannot lead was appointed again and again](bug-drain-repeats-failed-appointment.md)
- [No alert covered failing backups, or a dead log server beside a lost one](bug-alerts-miss-backups-and-lost-server.md)
- [The alert for two dead log servers ignored a draining one](bug-draining-server-not-counted-as-down.md)
- [A fault of all shard servers removed the only replica that could serve](bug-failover-between-cut-off-servers.md)
- [An idle database did not reclaim a dropped relation](bug-idle-shard-keeps-dropped-relation.md)
- [A refused split aborted a running merge](bug-invalid-split-cancels-merge.md)
- [A shard server stays primary if its large packets are lost only on the path to clients](bug-large-packets-lost-only-to-clients.md)
- [A log leader whose replies became late gradually was not replaced](bug-late-server-is-not-suspected.md)
- [Load did not return to a server that was degraded or cut off](bug-load-stays-off-recovered-server.md)
- [A branch without an LSN timed out while a shard lagged](bug-branch-retry-chooses-newest-lsn.md)
- [A planned stop promoted a secondary that had replayed nothing](bug-stop-promotes-waiting-secondary.md)
- [A new disk after `node mark-lost` ended a drain](bug-new-disk-ends-drain.md)
- [A draining log server did not rebuild the replicas of its new disk](bug-draining-server-leaves-new-disk-empty.md)
- [Load did not return to a restarted server](bug-load-stays-off-restarted-server.md)
- [A disk that was marked lost displaced its replacement](bug-lost-disk-displaces-replacement.md)
- [A merge forgot a database copy, and the copy of a failed page was served](bug-merge-forgets-database-copy.md)
- [A merge on a saturated server outlasted its command](bug-merge-outlasts-its-command.md)
- [A merged shard had 1,750 deltas of one page in one layer](bug-merged-layer-lacks-images.md)
- [`shard migrate --to X` exited 0 with the shard elsewhere](bug-migration-ends-on-another-server.md)
- [A restart after a split in a store outage makes the right child unreadable](bug-migration-target-without-layers-is-promoted.md)
- [A migration waited for a cut-off primary](bug-migration-waits-for-cut-off-primary.md)
- [One missing object blocked a drain, and was not repaired](bug-missing-object-blocks-drain.md)
- [A probe behind a large append closed the connection](bug-probe-closes-busy-connection.md)
- [A shard server that receives no large packets keeps its shards](bug-probes-miss-large-packet-loss.md)
- [A reopened shard serves nothing without the shard of the control page](bug-reads-need-control-page-shard.md)
- [A removed controller overwrote the registration of its replacement](bug-removed-controller-displaces-replacement.md)
- [`node remove` did not free a name for another role](bug-removed-name-keeps-its-role.md)
- [A replaced controller that resumed stopped all failovers](bug-replaced-controller-takes-the-term.md)
- [Reads of a sealed shard depended on its successors' manifests and links](bug-sealed-shard-needs-successors.md)
- [A warm replica hides the final `corruption` of a missing layer from the C++ client](bug-secondary-masks-missing-layer.md)
- [A secondary without any log replica served a quarantined page](bug-secondary-stays-exempt-from-lag-check.md)
- [A server whose clock is ahead refuses valid tokens](bug-server-clock-refuses-tokens.md)
- [A shard server that could send no large packets kept its shards](bug-shard-server-cannot-send-pages.md)
- [A shard server whose disk blocked kept its shards](bug-shard-server-with-stalled-disk.md)
- [Each shard fails back only after its own first read](bug-shards-fail-back-sequentially.md)
- [A silent controller ended a log server's wait for its peer](bug-silent-controller-ends-wait.md)
- [A decommissioned controller kept the status page degraded](bug-stopped-controller-cannot-be-removed.md)
- [A primary that cannot flush falls behind if no other server can take over](bug-unflushable-primary-falls-behind.md)
- [A warm replica ignored its primary's hot pages for a second](bug-warm-replica-pauses-after-empty-round.md)
- [A shard server that was down delayed the repair of idle databases' logs](bug-deferred-repair-leaves-log-degraded.md)
- [The restart of a second log server stops the idle logs whose failover is deferred](bug-restart-stops-deferred-logs.md)
- [A failover of many shards reads the archive many times](bug-cold-failover-repeats-archive-reads.md)
- [After a restart, a read waits behind replays that no read needs](bug-read-waits-behind-background-replays.md)

## Reads and layers

- [Two replays disagreed on where the history of an absent page starts](bug-absent-key-differs-in-history-start.md)
- [A compaction deleted cached layers before their replacement was published](bug-compaction-evicts-published-layers.md)
- [Restarts in a dense fleet fail reads](bug-dense-restart-fails-reads.md)
- [Retention was slow for a minute after write errors of the cache disk](bug-disk-cache-stays-empty-after-errors.md)
- [A list of forks took gigabytes after many dropped database copies](bug-fork-list-expands-dropped-copies.md)
- [A mount's local page waited for its neighbors](bug-local-page-waits-for-kernel-read-ahead.md)
- [Reads of local pages waited behind fetches](bug-local-reads-wait-for-fetches.md)
- [A long chain was read one layer at a time](bug-long-chain-reads-one-layer-at-a-time.md)
- [A secondary retried an FSM image for ever](bug-manifest-unloaded-during-read.md)
- [A storage read was unavailable without any fault](bug-read-fails-at-rewind.md)
- [Reads end with `timeout` before their deadline](bug-read-times-out-before-deadline.md)
- [A log server with an empty disk was ready before it had joined a log](bug-ready-with-empty-disk.md)
- [One reader whose replies arrive hides the stalled replies of the others](bug-unaffected-reader-hides-stalled-replies.md)
- [A page stays quarantined although only a summary had its wrong image](bug-quarantine-outlasts-wrong-summary.md)
- [FSM reads time out after failovers on a small server](bug-fsm-reads-time-out-after-failover.md)
- [An FSM search takes a new layer for a destroyed one at the same address](bug-fsm-window-identifies-layers-by-address.md)
- [A rewind forgets a pending flush request](bug-rewind-forgets-flush-request.md)
- [A list of forks is slow after long outages](bug-slow-fork-list-after-outages.md)
- [A link with spare capacity sometimes counts as congested](bug-spare-link-counts-as-congested.md)

## Commands, configuration and others

- [After a rename, a database's token was told that the database does not exist](bug-api-token-loses-renamed-database.md)
- [The branch form kept the input and the error of another database](bug-branch-form-keeps-other-database.md)
- [The branch form refused the printed link's token, and offered no other](bug-branch-form-offers-no-token-field.md)
- [The branch form reported a timeout as a refusal](bug-branch-form-reports-timeout-as-refusal.md)
- [The branch form sent a request for each click](bug-branch-form-sends-twice.md)
- [A branch's page named its parent by an ID that no other page shows](bug-branch-page-names-parent-by-id.md)
- [`--check-config` accepted unusable addresses](bug-check-config-accepts-invalid-addresses.md)
- [`--check-config` accepted six kinds of invalid configuration](bug-check-config-accepts-invalid-values.md)
- [A chunk in parts had no limit on its decoded size](bug-chunk-in-parts-has-no-decoded-limit.md)
- [A delayed `database delete` deleted a database under a new writer](bug-delayed-deletion-ignores-writer.md)
- [`database delete` missed an idle writer](bug-delete-guard-misses-idle-writer.md)
- [`database delete` advised dropping another database's slot](bug-delete-names-slot-of-other-database.md)
- [One append blocked two log workers for minutes](bug-directory-drops-block-router.md)
- [A directory's listing could miss an object and its replacement](bug-directory-listing-misses-replaced-object.md)
- [A copied `name` displaces a running log server](bug-duplicate-name-displaces-server.md)
- [Errors of addresses, durations and replaced databases named no cause, or a wrong one](bug-errors-name-wrong-cause.md)
- [The expiry metric omits the CA](bug-expiry-metric-omits-ca.md)
- [A diverged source got a flush report](bug-flush-report-before-history-check.md)
- [`wal follow` reports a diverged history while the source's WAL writer hibernates](bug-flush-wait-ignores-hibernation.md)
- [The follower's metrics name its databases without a token](bug-follower-metrics-name-databases.md)
- [The generated configuration did not start](bug-generated-configuration-does-not-start.md)
- [Idle connections filled the HTTP port](bug-idle-connections-fill-http-port.md)
- [One HTTP request without a token aborted any node](bug-incomplete-utf8-aborts-node.md)
- [`page get` timed out at the insert LSN of an idle source](bug-insert-lsn-after-page-header.md)
- [Two wrong assumptions about the kernel](bug-kernel-differences.md)
- [A late attempt of a command undid a later command](bug-late-change-undoes-later-command.md)
- [The manual's search for a dropped table did not work on a compute](bug-manual-finds-no-drop-on-compute.md)
- [A stale node gave clients a deleted database under its reused name](bug-name-resolves-to-deleted-database.md)
- [A new local cluster took the ports of a killed one](bug-new-cluster-takes-killed-clusters-ports.md)
- [`node wait` waited for a controller, and `node drain` did not report remaining replicas](bug-node-commands-omit-cause.md)
- [`node wait` ignored a timeout below 30 s](bug-node-wait-exceeds-timeout.md)
- [The package's removal leaves computes enabled](bug-package-removal-keeps-computes-enabled.md)
- [A password in `--source` is briefly in the process list](bug-password-in-process-list.md)
- [A planned stop of a shard server loses reads from `read_count`](bug-planned-stop-loses-read-count.md)
- [A running node loaded a certificate that lacks its host](bug-reload-accepts-certificate-of-other-host.md)
- [A replaced follower returned after a partition, and fenced its successor](bug-replaced-follower-returns.md)
- [A size or a fork list could answer another connection's request](bug-reply-of-another-request.md)
- [A log stayed stopped after its original disks had returned](bug-returned-disks-stay-lost.md)
- [A client takes a rollback of etcd for the deletion of its database](bug-rollback-reported-as-deletion.md)
- [A shared layer keeps pages of a deleted parent](bug-shared-layer-keeps-deleted-pages.md)
- [As shipped, a node trusted every local user](bug-shipped-nodes-trust-local-users.md)
- [A node without `credentials` served every database to every local user](bug-node-without-credentials-serves-everyone.md)
- [A tenant can exceed its size limit](bug-size-limit-can-be-overridden.md)
- [A shard that waits for its publications lags for seconds without slowing the writer](bug-slow-publications-prolong-lag.md)
- [The status page linked a split to the database that had taken its name](bug-split-row-keeps-former-name.md)
- [Redo accepted a state change with a page image](bug-state-change-with-image.md)
- [The line of health counted only the listed page of unavailable databases](bug-status-page-counts-one-page.md)
- [The status page listed 25 branches, and could not branch a database named `..`](bug-status-page-omits-branches.md)
- [`data-directory = "~/data"` created a directory named `~`](bug-tilde-creates-directory.md)
- [`--time` refused the times that a Debian server logs](bug-time-in-gmt-is-refused.md)
- [TLS connections sent neither a server name nor `close_notify`](bug-tls-lacks-server-name.md)
- [After a rename, a database's token could neither restore nor mount it](bug-token-cannot-restore-renamed-database.md)
- [Commands exited 0 when their result could not be written](bug-unwritten-result-exits-zero.md)
- [A usage error printed the password of a connection string](bug-usage-error-prints-password.md)
