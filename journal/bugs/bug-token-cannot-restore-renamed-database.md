# After a rename, a database's token can neither restore nor mount it

Found by an independent test of upgrades and operations, by a model. **Open.**

**Symptom.** `restore` and a new `mount` with the token failed with `permission denied` under either name, while `page get`, `export` and `verify` worked.

**Cause.** `src/admin/snapshot/restore_point.cc` opens the database again by the new name in its route, which `src/node/access_rules.cc` refuses.

**Proposed fix.** Keep the name by which a `Database` was opened, or accept any name with the token's ID. Siblings: `src/client/client.cc` refreshes routes by
the new name, so such a compute still ran 70 s after `database delete --force`; `src/admin/snapshot/retention_retry.h`; `src/sdk/writer_announcer.cc`.

**Test.** `test_token_restores_its_renamed_database` in `tests/security/test_token_after_rename.py`, an expected failure.
