# Each replacement of the primary makes `pg_last_xact_replay_timestamp()` NULL on replicas

**Found by** an independent test of the connectors, by a model.

**Symptom.** After a restart of the primary, the function returns NULL on a read replica until the next commit.

**Cause.** The aborts of the skipped IDs have the timestamp 0 (`src/compute/skipped_transactions.cc`), which recovery adopts.

**Proposed fix.** Give them the log's latest commit time, at which no restore by time stops either.

**Siblings.** Stock standbys.

**Test.** `test_replay_timestamp_survives_a_replacement_of_the_primary` in `tests/compute/test_replica_monitoring.py` is expected to fail.

**Open.** No fix has been attempted.
