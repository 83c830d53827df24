# An import stores an inactive `pg_hba.conf`

**Found by** a review of the known limits, and reproduced by an independent test, by a model.

**Symptom.** The source's `hba_file` is a file named `pg_hba.conf` outside the data directory, and requires a password. The restore admits a superuser
without it. With another file name, the restore refuses that client.

**Cause.** `find_rule_file` in `src/postgres/state/imported_configuration.cc` takes the data directory's file of the same name for the active one.
That file often has the `trust` rules of `initdb`.

**Proposed fix.** Use the inner file only if the path of `hba_file` is known to be inside the source's data directory. Otherwise admit only local
peers, as for another name.

**Siblings.** Mounts and computes get the same file. By the code, `ident_file` has the same mistake.

**Test.** `test_restore_refuses_a_client_that_the_external_hba_file_refuses` in `tests/compute/test_authentication_rules.py` is expected to fail.

**Open.** No fix has been attempted.
