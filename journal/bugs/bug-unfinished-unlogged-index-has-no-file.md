# An unlogged index whose concurrent build was cancelled has no file after a restart

**Found by** an independent test of the connectors, by a model.

**Symptom.** `REINDEX TABLE CONCURRENTLY` of an unlogged table reaches `lock_timeout`, and the compute restarts cleanly. `ALTER TABLE ... SET
TABLESPACE` and `CREATE DATABASE ... TEMPLATE` then fail with `could not open file`, until the invalid indexes are dropped, also that of the TOAST
table. Stock PostgreSQL accepts both.

**Cause.** PostgreSQL creates an unlogged main fork without a record, and the init fork only at the end of the build.
`src/compute/relation_catalog.cc` makes main forks only from init forks.

**Proposed fix.** Before clients connect, create an empty file for each unlogged row of `pg_class` that has none.

**Siblings.** By the code, `CREATE INDEX CONCURRENTLY`, `restore` and `mount`.

**Test.** `test_unlogged_table_with_a_cancelled_reindex_moves_after_a_restart` in `tests/compute/test_cancelled_statements.py` is expected to fail.

**Open.** No fix has been attempted.
