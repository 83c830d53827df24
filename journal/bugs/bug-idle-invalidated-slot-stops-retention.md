# A slot that PostgreSQL 18 has invalidated as idle stops retention

**Found by** an independent test of the compute, by a model.

**Symptom.** After `idle_replication_slot_timeout`, the slot's `wal_status` is `lost`. With `--retention=0` and `max_slot_wal_keep_size=32MB`, the
retention LSN had not passed the slot after 150 s and 128 MB of LSNs.

**Cause.** `find_restart_lsn` in `src/compute/saved_files.cc` recognizes an invalidated slot only by a `restart_lsn` of 0, which PostgreSQL sets only
for the cause `wal_removed`.

**Fix.** `SlotState::needs_wal` also reads the cause of the invalidation, which follows `restart_lsn`. Version 15 has an LSN there, which is 0 for a
valid slot too. A compute that inherits an invalidated slot computes the log's `first_needed_index` again, because 0.3.0 has saved it with that slot.

**Test.** `test_slot_that_is_invalidated_as_idle_gets_no_lease` in `tests/versions/test_compute_on_later_versions.py`.

**Cost.** None.
