# A slot that PostgreSQL 18 has invalidated as idle stops retention

**Found by** an independent test of the compute, by a model.

**Symptom.** After `idle_replication_slot_timeout`, the slot's `wal_status` is `lost`. With `--retention=0` and `max_slot_wal_keep_size=32MB`, the
retention LSN had not passed the slot after 150 s and 128 MB of LSNs.

**Cause.** `find_restart_lsn` in `src/compute/saved_files.cc` recognizes an invalidated slot only by a `restart_lsn` of 0, which PostgreSQL sets only
for the cause `wal_removed`.

**Proposed fix.** Read the cause of the invalidation, which follows `restart_lsn` in the state file from version 16 on.

**Test.** `test_slot_that_is_invalidated_as_idle_gets_no_lease` in `tests/versions/test_compute_on_later_versions.py` is expected to fail.

**Open.** No fix has been attempted.
