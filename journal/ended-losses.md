# How the 35 known losses and wrong answers ended

## Problem

Release 0.2.1 fixed one variant of a bug at a time, and its list of open losses grew from 11 entries to 21. A review of 15caa1a, by a model, numbered 35
entries L1 to L35 and traced most to five causes. In each, the code guessed or failed open where it could not decide.

| Cause | Tried before | Rule now | Entry |
|---|---|---|---|
| The end of WAL was inferred from its bytes | A heuristic for each bit pattern | It is proven or stated | [proven-wal-end](proven-wal-end.md) |
| A database was readable before its validation | A warning, then checks in each reader | The controller validates it once | [database-validation](database-validation.md) |
| Replicas exchanged verification results | A relay, a timer of 1 s, a bounded queue | A finding is a log entry, reads need a lease, and a cursor covers the evidence | [read-leases](read-leases.md), [verification-cursor](verification-cursor.md) |
| Log was released unchecked | Holds in the controller's memory | Its replacement is read back first | [read-back](read-back.md) |
| A recovery erased first | Classifying the store | It needs an empty etcd, and fails closed | [recovery-without-erasure](recovery-without-erasure.md) |

The price is availability and stricter input; the [changelog](../CHANGELOG.md) lists both.

## Each entry

Paths are under `tests/`. Each file has a case that passes now, and that its author saw fail with the program of 15caa1a.

| Entry | Bug | Test or assumption |
|---|---|---|
| L1 | A missing tablespace is restored as empty | `oracle/test_validation.py` |
| L2 | Abandoned records of a standby | `oracle/test_abandoned_records_in_standby_wal.py` |
| L3, L4 | A damaged page timeline ends the WAL | `clients/test_damaged_page_timeline.py` |
| L5 | A damaged record length ends the WAL | `clients/test_damaged_record_length.py` |
| L6 | A replay error without evidence | Assumption: redo is correct |
| L7, L8 | A cut-off replica or a cached FSM leaf misses a quarantine | `faults/test_quarantine_availability.py`. Before the finding, the same assumption |
| L9 | `wal_level=minimal` under 0.1.0 | `compatibility/test_minimal_wal.py` |
| L10 | `pd_lsn` under 0.1.0 | `compatibility/test_hint_logging.py`: refused until accepted, not corrected |
| L11 | An older copy of the object store | `faults/test_archive_read_back.py`. Beyond the journals, an assumption |
| L12, L34 | A mount without its lease | `mount/test_remount_in_outage.py`, `mount/test_stalled_creation.py` |
| L13 | A listing of a foreign S3 server | `faults/test_s3_receipts.py` |
| L14 | A restart loses a quarantine | `faults/test_undetectable_staleness.py` |
| L15 | A repair omits a sibling shard | `faults/test_unnoticed_damage.py` |
| L16 | A takeover abandons a scrub | `faults/test_recovery_scrub.py` |
| L17 | A forced recovery loses a name | `faults/test_forced_recovery_of_unpublished_database.py` |
| L18 | An outdated backup drops leases | `faults/test_recovery_without_record_copy.py` |
| L19 | A delayed deletion follows a recovery | `faults/test_delayed_deletion_with_unreadable_backup.py` |
| L20 | A promotion during `wal append` | `oracle/test_append_during_promotion.py` |
| L21 | Discarded evidence | `faults/test_evidence_backlog.py` |
| L22, L23 | Log released before a repair | `faults/test_layer_read_back.py` |
| L24 | A bit flip in memory | Assumption: ECC memory |
| L25 | IDs repeat after a revert of everything | Assumption: that is another cluster |
| L26 | An older `metadata recover` erases etcd | `faults/test_recovery_refusals.py` |
| L27 | A rolled-back etcd overwrites a layer | `faults/test_repeated_writer_term.py` |
| L28 | A scrub report omits quarantines | `faults/test_scrub_report_with_many_findings.py` |
| L29 | A false split conflict | `faults/test_split_across_recovery.py` |
| L30 | Damage stored by earlier releases | `compatibility/test_validation_at_upgrade.py` for incomplete imports. Otherwise an assumption, except three signs that [stay a manual step](database-validation.md#why-three-signs-of-020-stay-manual) |
| L31 | False errors of `wal append` | `oracle/test_stale_standby_wal.py`, `oracle/test_append_of_ancestor_timeline.py` |
| L32 | A damaged archive object under a long tail | `faults/test_archive_read_back.py` |
| L33 | A name opens a deleted database | `clients/test_reused_name.py` |
| L35 | Unreproduced leads | `faults/test_unreadable_etcd_position.py`, `faults/test_store_copy_before_recovery.py`, `faults/test_layer_read_back.py`, `restore/test_multixact_ranges.py` |

The [fault model](../docs/architecture.md#assumptions) states the assumptions. Of the leads, the controller's term in map changes has only a C++ test, which cannot
be built against 15caa1a. The lead on a retiring parent has `test_damage_that_only_a_retiring_parent_has_found_is_repaired_for_its_children`, which was not run against 15caa1a.
