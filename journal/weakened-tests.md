# Changes that weakened tests

## Before 0.2.0

A model that wrote none of these changes compared each test with its former version, by reading.

| Test | Change | Verdict |
|---|---|---|
| `FailoverTest.WarmReplicaHasHotPagesOfPausedPrimary` | 62ca242, a commit about peer caches, raised its limit from 10 misses to 25. 6d8f921 says that it restores the limit, but adds a second test with 10 and no other reads | **Weaker, and restored.** The higher limit hid [a bug](bugs/bug-warm-replica-pauses-after-empty-round.md) |
| `FailoverTest.LimitedLinkMovesStreams...` | b99f25c reads 1 page for each append instead of 3, derives the link's rate from the measured traffic, and replaces two counts of stream moves by a limit of 100 ms on reads during a partition | **Weaker, and restored** beside it as `FullLinksMoveEveryStreamToFollowerAndBack`, which failed because of [a bug](bugs/bug-full-link-causes-elections.md). The changed workload avoids a full link of a shard server, and growth of the log's traffic raises the rate with it. The new limit shows that one server's streams have left the leader; the count covered all shards |
| `tests/faults/test_split_matrix.py` | 8cbed6d has 8 steps instead of 6, but starts each case with a warm replica | **Coverage was lost, and is restored.** All 10 cases also run with `warm-replica-reads=0`, with the same steps and assertions |
| `LoadBalancerTest.ShortBursts...` | The same commit shortened the split delay, and the bursts from 67% of it to 47% | **Slightly weaker, and restored.** The bursts last 2 s of 3 |
| `OverloadTest` | 728ba2f takes the reference p99 after 16 s instead of 1 s, and requires 90% goodput instead of 60% | **Stricter on goodput. The former reference of the recovery was wrong,** and rose from 0.8 to 1.3 ms. The reason holds: by the commit's measurement, a new store's p99 rises that much without any overload |

## In 0.2.1

`tests/simulation/slow_database_test.cc` limited a slow database to 250 object store requests an hour. Since the store markers and pointer copies
exist, it subtracts their requests before that comparison, and so permits about 770. A run of 15caa1a with versioned entries made 321 requests
besides those of 27 cluster markers and 36 worker markers, 681 in all. The former limit on all requests is now an expected failure in the same test.

## In 0.3.0

Models that had not written them checked the changes of tests' expectations. The verdicts are in the section "Independent test" of
the fix's entry; [ended-losses.md](ended-losses.md) lists the entries.

| Test | Change | Verdict |
|---|---|---|
| `OverloadTest` | Its reference p99 takes 30 s instead of 5 s | The short one failed 1 of 20 seeds with and without read leases. The long one is 15% higher on average, but not at the test's seed. Kept |
| `SlowObjectStoreReceivesEachEntryOnce` | Allows one read for each object, and 25% more writes and listings | Looser in requests, for the read-back. A new limit on uploaded bytes still detects a repeated upload. The former limit is an expected failure for writes and listings: 115 against 99 |
| The controller's repeated scrub pass | Deleted with the scrub | `test_scrub_command_reports_skipped_data` has the case with 30 databases |

Four assertions went with the import's former file filter. `test_import_input.py` has three again: its memory with a large server log, a symbolic link within a backup, and a stored file above 1 MiB. The fourth required `server.crt` in a restore, which no longer has that file by design.

`test_backup_from_before_a_log_release_loses_no_database[True]` failed 5 of 16 concurrent runs, and 1 of 16 with 15caa1a. Both causes are inferred from the code. In three,
the recovery succeeded, because the first pointer copy was not collected yet; the test now removes superseded copies. In two, `scrub` returned while the backup that
replaces an outdated one was still running; it now waits. All 20 runs then passed.

### After a11b5e12

A model that wrote none of these changes read them, and ran no test. It skipped most files that only gained lines.

| Test | Change | Verdict |
|---|---|---|
| `LoadBalancerTest`, all 8 cases | Sets `max_partition_count = 1` | **Weaker, and restored** by five cases of `PartitionTest`; see below. The assertions were the same, but no longer applied to the default options. `PartitionTest` has one split for load with partitions. It lacks the moving hot spot, short bursts, the merge of cold children, read replicas and rebalancing |
| Python tests that start a cluster without `--workers` | d9cac1ad raises the default to at most 8 workers, and `Cluster.start` passes `--workers=2` on 16 or more cores | These tests did not cover the new default. **Restored:** `Cluster.start` adds no option |
| `FaultInjector::fail_disk` | Half of the faults go to the unreliable log server, because no seed of `RunsExerciseEveryBackgroundMechanism` had a failed journal write any longer | The others got half as many disk failures. **Restored:** every server gets its former share, and half of the faults add that log server. Seeds 1 to 1,000 pass |
| `StorageModelTest` | A run can continue as a branch, except with `kObjectDamage`. After that, `merge_shards` saves the merged shard's manifest (19b00472, after seed 17 failed), and `ObjectDamage` spares barrier files that precede the branch's own log (ff3c6fbe) | As strict until a run's first branch, and **weaker after it,** with the same number of seeds. The saved manifest agrees with `MergeCoordinator`, which saves a backup. The second exemption avoids a real limit: a shard stops if it loses a barrier file that no log reproduces. **Restored:** the model searches its ancestors' logs, and has none of these exemptions |
| `BackpressureTest` | The writer's window is 120 KiB instead of 256 KiB, for the former rate with one write for each commit | Restored to 256 KiB, together with [the second write](bugs/bug-damaged-last-entry-shortens-log.md) |

These are as strict as before:

| Test | Reason |
|---|---|
| `LeaderWhoseFollowersAnswerLateAsksForNoSuccessor` | One write of 800 ms replaces two of 400 ms |
| `ServerPollsOnlyAtHighLoad` | The same five assertions, with hysteresis, around the new thresholds |
| `RecorderTest` | Only raises the map's version when it seals a shard |
| `CheckerDetectsCorruptPageWithValidCrc`, and the model's planted defects | Only the new comparison of the newest-version cache is off, so the former check must still find each defect |
| `test_lost_control_page_fails_no_other_page` | Also removes the cache's intact copy of the page |
| `ReleaseRepeatsItsReadBackAfterReadsHaveTimedOut` | The same steps, shared with two new cases |
| `CompactionPolicyTest`, `MergePlannerTest` | The same limits without a newest-version cache. `MergeBoundsTest` now has their bounds on rewritten bytes with and without that cache's limits |

### After 54e35782

A model that wrote none of these changes read them. It ran only the manual's tests and the new test of `scrub`.

| Test | Change | Verdict |
|---|---|---|
| `test_rolling_upgrade.py` | Scrubs at `--rate-mib=1000` | As strict for upgrades: the same bytes and assertions. **Weaker for scrubs during splits,** whose failure it avoids. **Restored** with [that bug's fix](bugs/bug-scrub-repeats-after-each-split.md) |
| `ThrottlingCodesAreRetriedAndCounted` | A third refusal, with status 429 | As strict. The count is exact, and the 400 ms still need each refusal to reach the pacer. `IdleRequestPacerTest` covers the isolated refusal |
| `test_slot_after_removed_wal.py` | Compares the slots with those before the command, and names the slot | Stricter: two expected failures must now pass, and a slot that existed must stay. The default name takes the same path |
| `ParallelWritesToManySubscribersKeepOrderOfEach` | Two of three frames have 64 KiB instead of 4 KiB | As strict. Frames of 4 KiB alone would no longer reach the threads. Each connection now alternates between both paths |
| `test_manual_lists_every_key`, `test_health_and_documented_metrics` | Read one section of another page | As strict: the sets must still be equal, and a missing section raises |
| `test_manual.py` | Shares its helpers, and has more patterns | Stricter: the patterns include the former ones, and one test is new |
| `test_debian_packages.py` | Requires `operations.md` instead of a nonempty `runbook.md` | Stricter: an empty page would break the links to its headings, which are now checked, as are the units' links |

## After 0.3.0

For each change, a model that had not written it compared the test with its former version, mostly by reading.

| Test | Change | Verdict |
|---|---|---|
| `CommitRuleTest` | Covers every combination of damaged last frames, and expects two writes for a commit | Stricter for safety. **Weaker for availability, and restored as an expected failure:** `LogContinuesFromTheOnlyIntactCopyOfAUnanimousEntry` has the 45 combinations that no longer had to continue, of which 24 stop the log |
| `AbridgedChunkTest` | Its bounds on sizes apply to the form without a trailer | **Weaker, and restored:** the size with a trailer and its retained size have bounds again |
| `log_fault_test.cc`, `FaultInjector` | Half of the rollbacks also remove etcd's copy of the journal's end | They cover both kinds, with half as many undetected ones for each seed. **Restored** in `log_fault_test.cc`, which runs twice the seeds. The cluster's simulation keeps its 1,000 |
| `FleetTest` | Waits 2 s instead of 1 s for the last markers, and lets `cluster-time` change | As strict: the same number of marker writes. Two advances can take over 1 s |
| `FailoverTest.PlannedStopWaits...` | Flushes first, and asserts that the secondary is behind | Stricter. The tail's length had depended on the schedule; no case has a long one |
| `BranchTest.FindingReachesExactly...` | Starts its finding in the parent | As strict with its new sibling. No case has a branch that finds inherited evidence |
| `test_append_behind_log.py`, `test_source_history.py`, `test_abandoned_records_in_standby_wal.py` | Expect the new refusals, or state the timeline | The same assertions. `test_wal_end.py` has the refusal without `--timeline` |
| `test_slot_ahead_of_backup.py` | Expects the refusal of a slot that retains WAL, and then makes its former checks | Stricter |
| Six tests of damage after a release | Wait for the removal of the log's objects | As strict; damage before that is now repaired |
| Four tests of a recovery with an older backup | Put that backup back, because `scrub` stores a new one | As strict |
| `test_replica.py`, `test_wal_serve.py`, `test_recovery_after_revert.py` | No longer expect their bugs | Stricter |
| `frame_format_test.cc`, `term_test.cc`, `test_recovery_refusals.py`, the wire client | Follow version 8 | As strict |
| `IdleLogsCauseNoEvents...`, `SharedDiskTest`, `LogProgressTest` | A later first scrub; the former parameters for two writes | As strict |
| `test_failback_of_many_shards.py`, three tests of `--from-archive` | Accept the verified mark in a name; adopt a database without a backup | As strict |
| `test_checker_detects_vote_of_rolled_back_disk`, two tests of `test_branch_faults.py` | The first also plants a defect in the new detection of rollbacks; the others wait for the erasure of the deleted parent's archive | As strict. `LogDefectTest` still plants the former defect alone |
| `test_replay_evidence.py` | Waits for the finding instead of asking once | As strict. The former test failed in half of its runs: `--report-only` starts no pass, and the background verifier reported within 0.11 s in 12 of 12. It fails with `full_page_writes` off |
| `bounded_work_test.cc` | Reads a leaf without the new check of its evidence, which has a test of its own | **Weaker, and restored:** random histories bound a client's read of a leaf again, with the former limits on pieces and blocks. It reads 10 keys instead of 6, after the short history and after the long one |
| `backpressure_test.cc` | The writer's window is 256 KiB again, instead of 120 KiB, since a commit takes two writes again | As strict: about the same load. With one write, a window of 128 KiB or a latency of 20 ms each failed one case, which was not recorded. With two writes, either halves the writer to 5 MB/s, and two or three cases fail because their fault then slows nothing: the standby keeps up, or no pressure arises in time. 120 or 128 KiB at 5 ms, and 288 or 320 KiB at 10 ms, pass |
| `model_test.cc` | Branches under object damage, and fails on a primary's `corruption` | Stricter. Between a merge and the next backup, only the runs with object loss damage the merged manifest, and they accept `corruption` |
| The simulator's check that a deletion erases everything | Exempts the objects that a recovery has listed as [inherited by an omitted branch](bugs/bug-omitted-branch-loses-shared-layers.md), and then their owner's record | The former check required that loss, in seeds 5, 540 and 700. As strict in runs without such a branch. **Weaker** in the others: it trusts the recovery's list. **Restored:** a listed object is now exempt only if a stored manifest of a database without a record names it. Seeds 15 and 280 needed the exemption, and passed. `test_deletion_keeps_only_the_layers_that_an_abandoned_branch_has_inherited` does not read that list either |
| `test_abandoned_branch_survives_the_deletion_of_its_parent`, `test_abandoned_history_is_not_recovered_without_a_warning` | Were expected failures. The first waits for the erasure instead of 30 s, and reads the branch; the second waits for the leader's upload, and has a case without it | Stricter |
| `test_manual.py` | Finds the known issues in the README | As strict |
| `simulated_seeds` | Omitted [seed 268](bugs/bug-slow-reads-after-overload-with-branch.md#seed-268) | Restored |
| `test_standby_and_replica_follow_timeline_2` | Expects the compute's own timeline instead of 2, and is renamed | As strict. The first compute of an import now switches, and the standby and the replica must still follow it |
| `compute_file_checksums` of stored overlays | Omits the exact overrides that a mount now appends to `postgresql.conf`, which one test requires | As strict: only that exact suffix is omitted, and the same test asserts it |
| `test_new_follower_of_a_branch_refuses_the_slot_of_the_parent` | Passes `--database-id`, without which an earlier check refuses the branch | Same assertions on the slot. Another test requires the refusal without the option |
| `test_rules_that_hba_file_replaces_stay_inactive` | The source also sets `data_directory` | As strict, by a second reader: same assertions. Without that setting it required [the guess that was the bug](bugs/bug-import-stores-inactive-hba.md); a new test requires that such rules are withheld |
| `test_example_file_loads`, `test_unit_starts_the_program_with_a_valid_configuration` | Pass `--credentials` | As strict, by a second reader: same assertions, and `test_example_file_requires_credentials` checks the overridden key. The shipped files now name a directory that only an installation has |
| `DisablesOnlyActiveDataDirectoryLines` | Removed with its function | A restore now has only files that the server reads. `detach_configuration` disables the setting in those, as `test_included_data_directory_is_not_used` requires. A second reader found the name in mixed case without `=` uncovered, so that test now has this form too |
| `test_replica_starts_or_fails_after_an_overflowed_snapshot` | Replaced with [its fix](bugs/bug-replica-start-hangs-after-overflow.md) by two tests without its limit of 15 s | It accepted a start or an error. One test now requires the start with the same steps, and the other the error. **Stricter** by a second model's reading, except that only the suite's timeout now ends a hang |
| The comparison in `newest_source.cc` | Ignores `history_start_lsn` of any absent key, not only of a size, and now compares sizes | **Stricter for sizes; the former check of absent pages was wrong,** by two readers. [Two correct replays can differ there](bugs/bug-absent-key-differs-in-history-start.md), and a barrier that hides a version still changes the page or size. Either side can have the barrier, so no one-sided check can detect a false one on a page without a version |
| The three deletion tests of `tests/faults/test_ancestor_logs.py` | Set the hook `hold.ancestor_check`, and so run `pagestore_testing` | As strict, by a second reader: same steps and assertions. The hook precedes the branch's creation, so only the deletion can make the finding, as before [the new check](bugs/bug-branch-ignores-idle-parent.md) |
| `test_sealed_shard_refuses_a_contradicted_page` | Waits until no shard is open before the kill | As strict. Same assertions, and no child can now find the evidence by opening at the restart |
| `test_readers_of_a_large_record_fit_the_budget` | A budget of 480 MiB instead of 384 | A higher cap, of 576 MiB, which the recorded 822 MiB without the fix still exceeds. Three runs peaked at 0.88 to 0.90 times the budget. The former cap of 461 MiB followed from no promise, since the budget excludes large records, and six copies of this one can take 360 MiB |
| `test_truncation_and_reuse` | Runs `VACUUM (FREEZE)`, which waits for pinned pages | As strict for truncation and reuse; the surviving rows are now frozen before their eviction. Under load, plain `VACUUM` once left 192 pages instead of 3. With the background writer stopped at random, 4 of 480 runs left pages, each reported as `cleanup lock contention`; with `FREEZE`, none of 960 did |
| `test_scrub_during_splits.py` | Replaced by `scrub_during_splits_test.cc` | Stricter, by a second reader: the same limit of 20 splits, and exact counts of passes. The former test passed either way; the simulator's fails without the fix, but runs no real processes |
| `test_verify_after_quarantine.py`, `test_copy_of_repaired_page.py`, `test_blocked_evidence.py` | No longer expect their bugs. The first two wait for the release of the log, and the last requires `corruption` | Stricter, by a second reader: each former promise is an assertion, and the first two assert their preconditions. Each has failed without its fix |
| `test_mount_repeats_no_value_of_a_restored_sequence` | No longer an expected failure. It accepted a failed read or a repaired page, and now requires the first, also after a remount, and the second in a new overlay | Stricter, by a second reader |
| `test_lsn_of_the_primary_takes_no_abandoned_record_from_a_lagging_standby` | Its former input must pass. A second one, without the promotion's segment, is the expected failure | Stricter |
| `test_memory_of_log_readers.py` | Two tests keep their writer open, because its close is now the last entry of the log | As strict, by a second reader: the same budgets and assertions, and the requested index is still that of the large record |
| `test_paused_writer_is_found_after_a_restart_of_the_leader` | No longer an expected failure, and requires the message `has a live writer` instead of exit status 1 | Stricter after the restart, by a second reader. It had lost the assertion of a refusal before the restart, which is **restored** |

### Second readings of earlier changes

By a model that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `test_unchecked_evidence.py` | The expected failure for a cached FSM leaf became a test that first reads the heap page, and `scrub` ended the case of a sealed shard | **Weaker, and restored** since: `test_cached_fsm_leaf_is_refused_while_the_evidence_against_a_slot_is_queued` has no such read, and `test_evidence_of_successors.py` no scrub |
| `test_no_read_returns_a_wrong_page` | Deleted | **Restored** since, as two strict expected failures. The former one passed either way |
| `test_copy_is_refused_after_the_loss_of_the_uploader` | Replaced by a test of an accepted copy, which waits for each upload and appends too little for a trim | **Weaker, and restored** since: its case with `trims` is an expected failure of the loss itself. The other case requires that nothing is lost, which the former test did not |
| `test_page_has_the_value_of_stock_recovery` | Replaced by a test of the refusal until `database accept` | Stricter for reads without an acceptance, which must now fail. Stock recovery's `pd_lsn` would contradict the same file's requirement that an accepted page keeps its value |
| `test_restore_and_export_need_no_log_quorum`, `test_idle_shard_serves_pages_without_log_quorum` | Lose the leader and the controllers instead of the majority, and are renamed | **Weaker, and restored as one expected failure:** `test_cached_page_is_readable_without_a_log_majority`. All three depend on the same read lease |
| `OverloadTest` | Its reference p99 is from 30 s, after 16 s | The former reference was wrong: 1.5 times 0.8 ms is below the 1.34 ms without any overload. The five recoveries have 0.96 to 1.70 ms against the limit of 2.0, so a change of the schedule can still fail one |
| `FleetTest.WorkIsBatched...` | The first 2 s have a limit of their own | It permits the two claims of markers, which the former limit of 41 predates. Stricter afterwards: 40 transactions, and none may write another key than the term and the time |
| `ParallelWritesToManySubscribersKeepOrderOfEach` | Disables `TCP_USER_TIMEOUT`, and makes one handshake at a time | As strict: both are setup, and each connection must still deliver all 50 frames in order |
| `test_reverted_cluster_uses_no_file_of_its_abandoned_history`, `test_full_cache_disk_loses_no_commit` | Run `verify` later; repeat the scan | As strict. `verify` has the same LSN, each scan's sum is asserted, and a missing replacement still fails |
| The `pg_receivewal` case of `test_wal_end.py`, `ReadBackTest` | Read only in their current form | They can fail: the first requires the refusal and then the exact rows, and each case of a repair reads all values after the removal of the log and a restart |
| `MigratedShardFetchesItsBlocksFromPeer` | None. It had failed for 1 of 20 other seeds | Seeds 1 to 40 pass now |
| `FaultInjector::fail_disk`, `AbridgedChunkTest`, `slow_database_test.cc` | Their restorations in e5790d1b | Confirmed. The chosen server always fails, the retained size may grow only by the raw WAL and 1%, and the expected failure counts every request |
| `test_restore_commits_a_prepared_transaction_after_a_start_without_the_tracking` | The expected failure became a passing case of a stopped server, and an expected failure of a running one | Stricter. The former steps must now pass with the same assertions. The new case is strict, and its IDs are always in different segments |
| `test_successor_starts_with_more_slots_than_origins` | Accepted `max_replication_slots` of at least 50, instead of 50 | **Weaker, and made exact** since. It hid that the compute still replaces the file's value, and it loosened the control too. The control requires 50 again, and the case with `config_file` the 1,035 of [the fix](bugs/bug-config-file-drops-logged-settings.md) |

### Expected failures that passed either way

`open_bug` no longer has a parameter for races. No second reader has checked these changes.

| Test | Change |
|---|---|
| `test_replacement_of_a_crashed_server_...` | A hook holds the request that the failover interrupts. Only the leader is killed, instead of all log servers |
| `test_lsn_of_the_primary_takes_no_abandoned_record_...` | Pauses the background writers while the records of both timelines are written |
| `tests/security/test_bulk_permit.py` | Replaced by `BulkPermitTest` in the simulator, where the server's 10 s and 20 s cannot pass by load |
| `test_queued_reads.py` | Had to stay below 2 times the budget instead of 6, and now at most 1.2. Of its two checks that could not fail the suite, [the simulator has one, and the other did not reproduce](bugs/bug-queued-reads-exhaust-memory.md#deterministic-tests) |
| `test_shard_server_fits_the_memory_budget` | Skipped after a timeout of its preload. A first replacement started another cluster then, which hid the timeout, as its second reader found. The timeout now fails the test. It passed on two cores |

## Tests that failed now and then

| Test | Cause | Change |
|---|---|---|
| `test_dropped_relation_stays_dropped` | It repairs a layer from log that retention has passed. Since retention archives the log, a release can follow at once, and the read then rightly fails. It failed once in CI, and always with a pause of 3 s before the damage | It holds the release at a hook. It passes with that pause, and fails without the fix of its bug |
| `test_layer_that_fails_the_checksum_of_minio_is_repaired` | It damaged the first stored layer, which by reading can be unpublished, or the orphan of a fenced flush. It failed in 4 of 19 runs with 12 runnable threads for each core; one of those had an unfinished repair instead, which is unexplained | It waits for the publication, and damages every layer |

## Restorations

| Test | Change |
|---|---|
| `PartitionTest` | Has the balancer's moving hot spot, short bursts, merge of cold children, read replicas and rebalancing with the default number of partitions. A first version required that no shard moves for 130 s, and failed: the documented rebalancing moves two idle shards after 120 s. It now requires that of the loaded ones |
| `test_interrupted_restore_does_not_start` | Skipped if the restore had ended before the signal. A link of 1 MB/s now leaves 50 s for it. A limit on the file size was tried first, but gave an error instead of a signal |
| `test_new_lsn_is_readable_after_brief_pause` | Skipped below 4 MB/s of appends. A hook now makes the log count as busy, and a missing migration fails the test. The simulator's `FailoverTest` has the measurement of the rate |
| `test_repair_keeps_ordinary_image_that_is_the_base_of_a_copied_key` | Skipped after a release of the log. A hook now holds releases, and the precondition is an assertion |
| `test_fetch_needs_only_the_shard_of_its_pages` | Skipped after a failover during its setup. Its cluster now delays failovers, which the file's tests do not need |
| `tests/security/test_limits.py` | Also bounds each node's peak resident memory, because the cap on the address space misses a heap that is already mapped |
| `defect.metadata.publish_without_fencing` | Unchanged. The random simulation misses it, but three cases of `MetadataTest` fail with it |
| `test_report_covers_every_read_class_a_split_and_a_fault` | Failed now and then, because its longest commit took under 100 ms during a leader's pause of 300 ms. The first guess was a pause at the end of the run. The log of a failure shows `busy_leader_stalled`: the controller had replaced the leader, and the commit took 76 ms. Its cluster now has a `suspicion-timeout` of 10 s, which prevents that. The workload and the assertions are the same |
| `test_unreachable_cluster_gives_io_error_until_it_returns` | Stops its mount after PostgreSQL instead of before, because [the mount now waits](bugs/bug-signal-unmounts-under-server.md). Its assertions are the same |
| `test_page_creates_and_shows_a_branch` | Expects the parent's name instead of its ID |
| Overloads of `simulate_cluster` | Had the default first attempt and step of a chain | **Restored,** with [the fix](bugs/bug-slow-reads-after-overload-with-branch.md#fix) of what that had hidden |
| `ReadsOfLockedUncachedPageWaitWithoutReadingBlocks` | Runs while memory is short | Same assertions. With spare capacity it required the unbounded wait that was [the bug](bugs/bug-slow-reads-after-overload-with-branch.md#fix); a new test requires no read for 190 ms there, and then the page. By a second reader it is narrower, as the fix intends, and as strict while memory is short |
| `test_lost_log_servers_do_not_confirm_a_reused_name` | Passes `--force` to `node mark-lost` | As strict. It marks all three servers of a log on purpose, which now needs that option |
| `test_cluster_backup_has_a_version_that_the_erasing_releases_refuse` | Expects version 8 of the cluster's backup, and removes its controllers to make one of version 1 | As strict |
| `test_run_after_an_interrupted_one_has_its_warnings`, `test_copy_of_a_failed_run_is_removed_in_a_later_generation` | Set the hook `force.recovery.consecutive_ids`, and so run `pagestore_testing` | Same steps and assertions. They block a path that has the successor's ID, which is [otherwise random](bugs/bug-recoveries-repeat-database-ids.md). As strict: the hook changes only the first ID |
| `test_completed_archive_of_a_replaced_database_is_reported` | Waits for the leader of the successor's log before it kills the nodes | Same assertions. It failed in 1 of 70 runs, whose output was not kept. An immediate kill made the second run replace the successor in 2 of 7 recoveries, which changes the warning. As strict, by a second reader |

A model that wrote none of them read 824b7486, 8eabea6e, 7392a308, and the changed tests of 398672b8 and bad6e4cf:

| Test | Verdict |
|---|---|
| `PartitionTest`, `MergeBoundsTest`, `tests/security/test_limits.py`, the default number of workers | Stricter. They add cases or assertions, and the former limits stay |
| `LoadBalancerTest` | As strict. A server's load is now the sum of its workers' medians instead of the median of their sums |
| `test_interrupted_restore_does_not_start`, `test_repair_keeps_ordinary_image_that_is_the_base_of_a_copied_key` | Stricter. The same workloads and assertions, without a skip |
| `test_new_lsn_is_readable_after_brief_pause` | Stricter. Its wait for the migration is 25 s instead of 10 s, but ends in a failure, and before the ordinary failover. Only `tests/simulation/failover_test.cc` still depends on the measured rate |
| `test_fetch_needs_only_the_shard_of_its_pages` | Stricter, but by the code it had a race: under a busy log, a suspicion of 0.3 s moves a shard without `shard-failover-delay`. The reader has also raised its cluster's `suspicion-timeout` |
| `expects_events` | Stricter everywhere, because no test checked these events before. A module's mark covers all its tests, and the output of `start_extra_node` and `start_command` is not checked |
| `test_lost_log_servers_do_not_confirm_a_reused_name` | As strict |
| `tests/faults/test_s3_credentials.py` | As strict. Its profile spells one key in upper case, and the other two still in lower case |

Another model read a5675929, e6ca5c5e and 23c8d00d, and ran nothing:

| Test | Verdict |
|---|---|
| `test_report_covers_every_read_class_a_split_and_a_fault` | The same assertions, and the former test was wrong. It no longer covers the benchmark across a replacement of the leader |
| `test_replacement_of_a_crashed_server_...` | Stricter. A spurious election during the hold could fail it, so its `suspicion-timeout` is now 10 s |
| `test_lsn_of_the_primary_takes_no_abandoned_record_...`, `BulkPermitTest` | Stricter. The second no longer uses real processes |
| `test_queued_reads.py` | A stricter enforced limit. It did not check the promise of 1.2 times the budget. **Restored:** that is now its limit |
| `bounded_work_test.cc` | Stricter than before. A leaf's read may take 10 keys instead of the original 6, for its check of evidence |
| `test_successors.py`, `test_partial_outage.py` | As strict. The cause of the first one's single failure is inferred |
| `TRANSIENT_PATTERN` in `tests/support/events.py` | It ignored two events with any error, and now does so only with a transient one. `not found` was added afterwards; see below |

A model that wrote none of them read these, and made the restorations:

| Test | Verdict |
|---|---|
| `test_unreachable_cluster_gives_io_error_until_it_returns` | As strict: the same assertions, and the mount must still exit with 0. Its stop under a running server was the bug, and `test_stop_signal.py` requires the wait |
| `test_excess_appends.py` | Stricter. The workload and the cap are the same, and a timeout of the preload fails instead of skipping |
| `test_promotions_in_one_segment.py` | Stricter. The first follower must succeed, where a second one was allowed, and one case is new |
| `not found` in `TRANSIENT_PATTERN` | **Weaker, and restored.** It is no transient error, and hid a lease of the wrong database in every test. Only `test_running_mount_refuses_pages_of_a_replaced_cluster` now permits `lease_failed` for it |
| `OverloadTest` | The former reference is wrong for the p99, and **restored** for the median and the p95. In six seeds, the p99 of the 5 s after the first was 0.79 to 1.57 ms; the seed with 0.79 later had 1.48 without any overload. Its p95 was 0.49 to 0.51 ms, and at most 0.60 after an overload |
| The comparison in `newest_source.cc` | The former check was wrong, and no stricter one is true. Two tests of `RouterTest` require that a drop reaches either every shard or only the owners, so either side can have the barrier of an absent key. All other fields are compared |
| The promise check's limit on a replica's lag | **Weaker, and replaced.** It added the whole time of the replica's queries, and its script is not in the repository. `test_replica_lag.py` permits 10 s plus `max_standby_streaming_delay` for 12 conflicts in sum, and fails with a delay of -1. The former 10 s alone were wrong, because replay waits for that delay by design |
| `FleetTest.DISABLED_ShardsOfLostZoneArePlacedAtFullScale` | A measurement of speed with 30,000 databases, which CI does not run. The other cases of `FleetTest` check the placement |

A model that wrote none of them read 4c69033e, and the changes of `OverloadTest` in 469e40b6 and c5792491:

| Test | Verdict |
|---|---|
| `test_dropped_relation_stays_dropped` | As strict. The steps and assertions are the same, and the hook only holds the release of the log that the repair needs. Without the fix of its bug, the merged and damaged case failed 3 of 3 runs with the dropped relation's page, and the two controls passed. It now runs `pagestore_testing` |
| `FsmReadsRecoverAfterARestartInAnOutageOfTheStore` | Stricter. With the same load and times, it requires no failed read instead of expecting one, and 98% of the offered reads |
| `expect_recovery` | Stricter. It adds limits on the median and the p95, and the reference of the p99 still starts after 16 s |

Another model read the restorations of 979cc75e, ff9ae338 and 0996adf7, and four relaxed rules of `check_record.py` (d9800110, a3ae6892), and ran none of them:

| Test or rule | Verdict |
|---|---|
| The simulator's check of erasure | Stricter. An exempt object must be in the recovery's list and in a stored manifest or backup of another database |
| `log_fault_test.cc` | As strict as before the change. The former seeds stay, and twice as many give the former number of undetected rollbacks |
| `test_queued_reads.py` | Stricter: 1.2 instead of 2, with the same workload and faults. Its peak depends on the machine's load |
| `test_replica_lag.py` | Stricter than the rule that it replaces: a delay for each conflict would take 36 s against its 13 s. That limit is real time |
| `not found` in `TRANSIENT_PATTERN` | Stricter. Of 13 deletions in the tests of computes, followers and mounts, none is under a running holder of a lease |
| Retention may stand still for an hour after `metadata recover` | Permitted by [the recovery reference](../src/recovery/troubleshooting.md#effects). It ends that check for the run's existing databases |
| A branch of a branch may be refused below the latter's branch point, also under a lease | Permitted by [the limits of branches](../src/controller/branches.md#limits) once the ancestor is deleted, as each parent of this load is. The rule does not check that it was |
| A node may exit with status 2 during a replacement | [Permitted](../docs/operations.md#replace-a-disk-or-a-server) only for a process with the replaced server's name. **Too wide, and narrowed** to that server |
| A split, merge or migration may outlast the load by 40 s if a fault was recent | **Weaker, and restored.** The manual has no limit of 40 s, but promises that these complete. The recorder kills the command, so under continuous faults a permanent hang passed. Three such calls in one run, at a loss of etcd, have an unknown outcome. A true rule would wait for 40 s without a fault |

Another model read and ran three tests that 52b1bed2, 300fc93a and 394d9907 have changed:

| Test | Verdict |
|---|---|
| `test_layer_that_fails_the_checksum_of_minio_is_repaired` | As strict. It has the same workload and assertions, damages every layer instead of one, and fails without a finding. It no longer damages a layer before its publication, which was a race. The change does not explain the one unfinished repair |
| `test_recovery_keeps_a_rename_to_a_freed_name` | Stricter. It makes the former check after each of two recoveries, and fails with a build from before the fix |
| `test_successor_starts_with_more_slots_than_origins` | Stricter than before 394d9907, and the control is as it first was. The case with `config_file` requires the override of 1,035, so it does not show that the file's 50 is kept. [Such an override can also lower a value](bugs/bug-override-replaces-config-file.md) |
