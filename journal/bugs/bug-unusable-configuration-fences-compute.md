# A second compute whose configuration cannot start fences the running one

**Found by** an independent test of the compute, by a model.

**Symptom.** The second compute has a missing `hba_file`, `wal_level=minimal`, `wal_level=replica` with a logical slot, or
`max_prepared_transactions=0` with a prepared transaction. Both computes exit.

**Cause.** `check_configuration` in `src/compute/start_check.cc` runs only `postgres -C`, which exits before those checks.

**Fix.** It also queries `hba_file`, `wal_level`, `max_prepared_transactions` and `max_replication_slots`. The server's user must be able to read the
first, and the others must suffice for the log, the saved slots and `pg_twophase`.

**Test.** `test_compute_with_an_unusable_configuration_fences_nobody` in `tests/compute/test_failed_successors.py`.

**Cost.** Five more short processes before a running compute is fenced.

## A syntax error in `hba_file`

That still ended both computes, because only a postmaster parses the file. The check now starts one on a directory with only `PG_VERSION`, `pg_control` and `pg_notify`, with an abstract socket of a random name
(`src/compute/hba_check.cc`). It loads the file, and then fails for the lack of `pg_wal`. Only its error `could not load` refuses the compute. This replaces the check that the file is readable.
My first version lacked `pg_notify`, so that postmaster failed before it read the file. A parser of our own would have to follow each version's methods and options.

The test is `test_compute_with_an_unparsable_file_fences_nobody`. Its case of an unusable TLS certificate passed before: PostgreSQL loads that before it answers `-C shared_memory_size`.

An independent test of this fix, by a model, ran it with PostgreSQL 16 to 18. Version 18 refused every successor with an `oauth` rule, because its parser needs `oauth_validator_libraries`, which that postmaster lacked.
It now gets the server's value. The test is `test_successor_with_an_oauth_rule_needs_only_its_validator_setting` in `tests/versions/test_compute_on_later_versions.py`.
