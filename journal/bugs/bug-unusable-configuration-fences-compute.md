# A second compute whose configuration cannot start fences the running one

**Found by** an independent test of the compute, by a model.

**Symptom.** The second compute has a missing `hba_file`, `wal_level=minimal`, `wal_level=replica` with a logical slot, or
`max_prepared_transactions=0` with a prepared transaction. Both computes exit.

**Cause.** `check_configuration` in `src/compute/start_check.cc` runs only `postgres -C`, which exits before those checks.

**Proposed fix.** Also query `hba_file`, `wal_level`, `max_prepared_transactions` and `max_replication_slots`, and compare them with the files, the
saved slots and `pg_twophase`.

**Test.** `test_compute_with_an_unusable_configuration_fences_nobody` in `tests/compute/test_failed_successors.py` is expected to fail.

**Open.** No fix has been attempted.
