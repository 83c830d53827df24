# An unlogged index whose concurrent build was cancelled has no file after a restart

**Found by** an independent test of the connectors, by a model.

**Symptom.** `REINDEX TABLE CONCURRENTLY` of an unlogged table reaches `lock_timeout`, and the compute restarts cleanly. `ALTER TABLE ... SET
TABLESPACE` and `CREATE DATABASE ... TEMPLATE` then fail with `could not open file`, until the invalid indexes are dropped, also that of the TOAST
table. Stock PostgreSQL accepts both.

**Cause.** PostgreSQL creates an unlogged main fork without a record, and the init fork only at the end of the build.
`src/compute/relation_catalog.cc` makes main forks only from init forks.

**Fix.** A compute's start logs the creation of an empty init fork for each visible unlogged row of `pg_class` that has none. A restore and a mount create the same files.
A local main fork alone would have needed a rule in each of the three, and would not reach a standby.

**Test.** `test_unlogged_table_with_a_cancelled_reindex_moves_after_a_restart` in `tests/compute/test_cancelled_statements.py`, on a restore, a mount, a branch and the next compute.

**Cost.** Each start reads the size of every unlogged relation.
