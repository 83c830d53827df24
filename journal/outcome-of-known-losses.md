# Outcome of the losses that were known at 0.3.0

A model's review of the documents of release 0.3.0 listed 36 ways to lose data or get a wrong answer, and 18 leads. This is their state before the next release, compiled by a model from the linked files.
The attempts on leads were made by three independent tests, by models, on the unchanged programs.
"Impossible" means that the linked file has an argument that no fix exists. For the servers, the log, the store and recovery, a second model has checked each such argument, and its verdict is in that file.
A stated limit follows from an option that the user passes, or from a compute's lack of durable state.

| Kind | What happened | Outcome | Source |
|---|---|---|---|
| Known | A sealed shard served a page that its idle child's log contradicts | Fixed with a test, from version 8 on | [bug](bugs/bug-sealed-shard-ignores-idle-successor.md) |
| Known | After a revert, `metadata recover` adopted the abandoned history | Fixed with a test. Not tried if the revert includes the leader's memory: that needs a checksum of the log in three formats | [bug](bugs/bug-recovery-adopts-abandoned-publication.md) |
| Known | After a revert, `--from-archive` returned the abandoned history | Fixed with a test. Impossible if the store was down from the revert on | [bug](bugs/bug-archive-recovery-returns-abandoned-history.md) |
| Known | After a revert, abandoned archive objects passed for present ones | Fixed with a test | [bug](bugs/bug-abandoned-archive-objects-are-trusted.md) |
| Known | A last entry that was damaged on all replicas shortened the log | Fixed with a test | [bug](bugs/bug-damaged-last-entry-shortens-log.md) |
| Known | Another replica serves a failed page until the finding is final | Impossible in general. The case of a lagging secondary could be closed by a round trip for each read, which is not built | [bug](bugs/bug-failed-page-is-served-until-final.md) |
| Known | A cached FSM leaf or a database copy was served against unchecked evidence | Fixed with a test; the leaf from version 8 on | [bug](bugs/bug-fsm-slot-of-failed-version.md) |
| Known | A replay error without evidence is served | Impossible with one implementation of redo | [bug](bugs/bug-replay-errors-without-evidence.md) |
| Known | A compute logged almost no evidence, and reported no mismatch | Fixed with a test at a clean stop, and by full-page writes. Open after an attempt while the server runs, and after a kill | [bug](bugs/bug-compute-reports-no-replay-mismatch.md) |
| Known | A parent's deletion dropped its unchecked evidence | Fixed with a test, from version 8 on. Open without a log leader, where a refusal failed and a check of the surviving entries was not tried; impossible for a finding that only lost disks had | [bug](bugs/bug-deletion-drops-unchecked-evidence.md), [regression](bugs/bug-deletion-ignores-incomplete-check.md) |
| Known | `wal append` of a diverged source exited with 0 | Fixed with a test. [A sibling](bugs/bug-diverged-wal-accepted-after-switch.md) is open after an attempt, and impossible without refusing intact sources | [bug](bugs/bug-append-accepts-uncompared-source.md) |
| Known | `wal append` followed a test restore's timeline | Fixed with a test | [bug](bugs/bug-append-follows-test-restore.md) |
| Known | `--until-lsn` on a rewound standby stores abandoned records; a library call without `end_lsn` accepts a zeroed end | Impossible: both inputs equal valid ones. The first is now refused if a commit is older than the promotion | [bug](bugs/bug-until-lsn-of-primary-takes-abandoned-records.md), [design](proven-wal-end.md) |
| Known | Damage to a layer after its log's release loses its pages | Impossible as a class; the reads fail. A second copy would cover one damaged object, and is not built | [bug](bugs/bug-single-copy-after-release.md) |
| Known | Damage between a read-back and the release was lost | Fixed with a test | [bug](bugs/bug-damage-between-read-back-and-release.md) |
| Known | An older copy of the store was accepted without the last uploader | Fixed with a test. Impossible if etcd has no later marker and every log disk that has trimmed is lost. Not tried if such a disk returns without its marker; `scrub` reports the missing objects | [bug](bugs/bug-nodes-on-two-copies-of-the-store.md) |
| Known | A controller's fast clock expired history | Fixed with a test, from version 8 on | [bug](bugs/bug-fast-clock-expires-history.md) |
| Known | `--assume-complete` imports an incomplete backup | A stated limit | [design](database-validation.md) |
| Known | Three kinds of damage by 0.2.0 or earlier count as valid | Impossible for two. Not tried for the lost findings of audits | [bug](bugs/bug-damaged-early-import-is-valid.md) |
| Known | Earlier imports without a manifest get no checks of their catalogs | Fixed with a test for a missing tablespace with later writes, which `restore`, a new overlay and `compute` refuse; raw page reads and existing overlays do not. Other missing directories fail on access. Impossible for mixed histories | [bug](bugs/bug-damaged-early-import-is-valid.md) |
| Known | After a kill of 0.2.1, the upgraded sealed shard served a failed page | Fixed with a test, from version 8 on. Open before the activation; its options were only read | [bug](bugs/bug-upgrade-serves-page-failed-before-kill.md) |
| Known | After `database accept`, an import of 0.1.0 can differ from stock recovery | A stated limit | [design](ended-losses.md) |
| Known | A cut-off or paused compute answered from the state before its successor | Fixed with a test. Impossible for a paused virtual machine, without a round trip for each query. Open after an attempt for a compute of 0.3.0 | [bug](bugs/bug-compute-answers-after-its-successor.md) |
| Known | A direct stream from a compute kept WAL that the log contradicts | Fixed with a test | [bug](bugs/bug-direct-stream-contradicts-log.md) |
| Known | A bit flip between two checksums gives a wrong page | Impossible as a class; narrowing it further was not tried | [bug](bugs/bug-heap-outline-without-checksum.md) |
| Known | A suspended machine, or a slow clock, kept a read lease | Fixed with a test for a suspension. Impossible for a slow clock, without a round trip for each read | [bug](bugs/bug-read-lease-outlasts-suspension.md) |
| Known | A lost and a rolled-back disk shortened a log | Fixed with a test, from version 8 on. Impossible for the last second, and within an outage of both etcd and the store. Not tried: the store as a witness while only etcd is down, and a refusal by a shard that has the lost entries | [bug](bugs/bug-rollback-shortens-log.md) |
| Known | After a rollback of etcd, a database was reported as deleted | Fixed with a test | [bug](bugs/bug-rollback-reported-as-deletion.md) |
| Known | A killed `metadata recover` lost its warnings | Fixed with a test | [bug](bugs/bug-killed-recovery-loses-warnings.md) |
| Known | `scrub` passed with an outdated backup | Fixed with a test | [bug](bugs/bug-scrub-passes-with-outdated-backup.md) |
| Known | After a failed rename on a mount, the kernel kept the old names | Fixed with a test | [bug](bugs/bug-failed-rename-keeps-old-names.md) |
| Known | A compute's start empties unlogged tables, and `--from-archive` drops its settings and slots | A stated limit | [manual](../docs/compute.md#what-a-replacement-keeps) |
| Known | An unmounted overlay loses its unfetched pages; `syncfs` misses shared mappings | Impossible for the first, whose reads fail. Open after an attempt for the second | [bug](bugs/bug-unmounted-overlay-loses-pages.md), [bug](bugs/bug-syncfs-on-mount.md) |
| Known | After a revert with a controller's memory, database IDs repeated | Fixed with a test, up to a small probability. Open in the first 10 minutes of a new cluster's term, by the choice to number its databases from 1 | [bug](bugs/bug-reverted-cluster-repeats-ids.md) |
| Known | `restore --time` returned later commits after a stalled checkpointer | Fixed with a test | [bug](bugs/bug-time-before-backup.md) |
| Known | An S3 listing that mixes two stores is believed | Impossible if the server may cut any page, as S3 documents. Not tried for one that cuts only at long runs of delete markers | [bug](bugs/bug-upload-to-foreign-s3-server.md) |
| Lead | A seed of the simulator disagreed on the history of an absent page | Refuted: the comparison was wrong | [bug](bugs/bug-absent-key-differs-in-history-start.md) |
| Lead | A publication was refused for a missing `.images` object | Refuted by reading; the run was not repeated | [design](read-back.md#later-changes) |
| Lead | The archive is the only copy of a long unflushed tail | True, and impossible like any single copy | [bug](bugs/bug-single-copy-after-release.md) |
| Lead | `node wait` returns before a replaced disk is noticed | Open after three attempts, none of which reproduced it; the race within one ping was not forced | [test](independent-test-of-core-2.md) |
| Lead | A scrub that compares counts can miss a pending repair | The counts are gone. That case was only read, and has no test of its own | [bug](bugs/bug-lost-layer-fails-repairable-read.md) |
| Lead | A manifest from an older backup revives a stale stripe of the cache | Not tried; two readings speak against it | [design](newest-version-cache.md) |
| Lead | A compute's halves of index, pruned or truncated pages | Open after an attempt: a ledger with a small cache was right, but did not force halves | [leads](suspected-bugs.md) |
| Lead | The read-back of a merged shard without a placement had no test | It has one | [design](read-back.md#later-changes) |
| Lead | Five other fixes have no test | Not tried | [leads](suspected-bugs.md) |
| Lead | Gaps of the models; a stalled `durable-end`; clocks of different rates | The stall was not reproduced in 10 rounds, and the clocks are the known case above. The rest was not tried | [test](independent-test-of-core-2.md) |
| Lead | Some layouts have no version of their own | Not tried with a changed layout. Three rolling upgrades from 0.3.0 under faults gave no wrong answer | [test](independent-test-of-core-2.md) |
| Lead | The cache's chains for background jobs are not compared by their value | Not tried. A load with that cache had 1.17 million right answers | [test](independent-test-of-core-2.md) |
| Lead | A store is replaced twice within one marker; a read-back comes from the kernel's cache | Not tried. By the code, a directory store does read through that cache | [bug](bugs/bug-marker-requests-grow-with-workers.md) |
| Lead | After an upgrade on a full disk, a damaged last frame counts as torn | Not tried. It needs a journal of 0.2.0 or earlier, which has no record of its end | [bug](bugs/bug-upgraded-journal-on-full-disk.md) |
| Lead | `--lost` accepts a server that is still replaying | Open after an attempt: accepted in one of three runs, without a loss | [test](independent-test-of-operations-2.md), [leads](suspected-bugs.md) |
| Lead | A late hand-over undoes a migration | Open after an attempt that did not reproduce it. By the code, it marks a restarted server as stopping, which moves primaries and changes no data | [test](independent-test-of-operations-2.md), [leads](suspected-bugs.md) |
| Lead | Imports and local clusters of 0.2.0 lack `consistent_lsn`, or the mark of a copy | Not tried | [leads](suspected-bugs.md) |
| Lead | Relations above 1 GB, a source's power loss, `--from-archive` on S3, and a finding in a branch had never run | Refuted for the first three. The last found [a false success of `scrub`](bugs/bug-archive-recovery-forgets-unshared-finding.md). A backup that spans such a `FILE_COPY`, and `file_copy_method = clone`, were [right too](independent-test-of-connectors-3.md) | [test](independent-test-of-operations-2.md), [leads](suspected-bugs.md) |
