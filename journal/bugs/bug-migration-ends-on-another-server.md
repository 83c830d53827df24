# `shard migrate --to X` exited 0 with the shard elsewhere

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** While a migration to one server was catching up, a second one to another server succeeded without moving the shard there.

**Cause.** Any request with the same source counted as a repetition, and success meant only that the shard had left its source.

**Fix.** The result is `kConflict` unless the named target has a replica. Comparing the targets when the request arrives would have missed
a failover that moves the shard meanwhile.

**Test.** `test_migration_reaches_its_target_or_fails` in `tests/admin/test_command_results.py`.

**Cost.** None.
