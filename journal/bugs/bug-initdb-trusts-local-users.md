# After `--initdb`, every local user was a superuser

**Found by** a review of the known limits, and reproduced by an independent test, by a model. Fixed.

**Symptom.** After `database create --initdb` without options, the user `nobody` connected to a compute as `postgres` without a password, and could so
run programs as the compute's owner.

**Cause.** `src/cli/initdb.cc` passed no `--auth`, and the default of `initdb` is `trust`.

**Fix.** `--auth-local=peer --auth-host=scram-sha-256` precede the caller's options. Peer authentication alone would lock out a caller who is not the Unix
user `postgres`, since the superuser has that name and no password. So a map also lets the caller and the owner of `initdb` connect as `postgres`, as stock `initdb`
does by naming the superuser after its caller. An explicit local method gets no map.

**Tests.** `test_initdb_without_options_trusts_nobody` and `test_initdb_admits_only_its_caller_and_owner_as_the_superuser` in
`tests/compute/test_authentication_rules.py`.

**Cost.** TCP clients need a password. Databases that `--initdb` of 0.3.0 has created have `trust`, which cannot be told from an explicit `--auth=trust`, so [their rules are withheld](bug-copy-applies-outdated-rules.md).
