# After `--initdb`, every local user is a superuser

**Found by** a review of the known limits, and reproduced by an independent test, by a model.

**Symptom.** After `database create --initdb` without options, the user `nobody` connects to a compute as `postgres` without a password, and can so
run programs as the compute's owner. `-- --auth=peer` prevents it.

**Cause.** `src/cli/initdb.cc` passes no `--auth`, and the default of `initdb` is `trust`.

**Proposed fix.** Pass `--auth-local=peer --auth-host=scram-sha-256` unless the caller has chosen a method. The manual's recipes and the tests that
rely on `trust` must then state it.

**Test.** `test_initdb_without_options_trusts_nobody` in `tests/compute/test_authentication_rules.py` is expected to fail.

**Open.** No fix has been attempted.
