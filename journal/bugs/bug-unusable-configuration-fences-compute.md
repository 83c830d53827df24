# A second compute whose configuration cannot start fences the running one

**Found by** an independent test of the compute, by a model.

**Symptom.** The second compute has a missing `hba_file`, `wal_level=minimal`, `wal_level=replica` with a logical slot, or
`max_prepared_transactions=0` with a prepared transaction. Both computes exit.

**Cause.** `check_configuration` in `src/compute/start_check.cc` runs only `postgres -C`, which exits before those checks.

**Fix.** It also queries `hba_file`, `wal_level`, `max_prepared_transactions` and `max_replication_slots`. The server's user must be able to read the
first, and the others must suffice for the log, the saved slots and `pg_twophase`.

**Test.** `test_compute_with_an_unusable_configuration_fences_nobody` in `tests/compute/test_failed_successors.py`.

**Cost.** Five more short processes before a running compute is fenced.

## Still open

A syntax error in `hba_file` still ends both computes, because PostgreSQL parses that file only in a running server.
`test_compute_with_an_unparsable_file_fences_nobody` is expected to fail for it. Its case of an unusable TLS certificate passes: PostgreSQL
loads that before it answers `-C shared_memory_size`.
