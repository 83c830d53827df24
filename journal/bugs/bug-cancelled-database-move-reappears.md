# A cancelled `ALTER DATABASE ... SET TABLESPACE` reappears at each start

**Found by** an independent test of the connectors, by a model.

**Symptom.** The statement is cancelled after its copy, and the compute restarts cleanly. The repeated move fails with `some relations of database
"shop" are already in tablespace`, and `DROP TABLESPACE` with `is not empty`. The store keeps a second copy of the database. Stock PostgreSQL accepts
both statements.

**Cause.** PostgreSQL's `movedb_failure_callback` removes the logged copy without a record, so `src/cli/compute_command.cc` lists it again.

**Proposed fix.** At each start of a writer, log the drop of the files that `pg_class` lacks in a directory that has a relation map but is not in its
database's default tablespace.

**Siblings.** By the code, the copy also outlives a `DROP DATABASE` before the restart. [A cancelled
drop](bug-cancelled-database-drop-stays-in-store.md) has the same kind of cause.

**Test.** `test_cancelled_database_move_can_be_repeated_after_a_restart` in `tests/compute/test_cancelled_statements.py` is expected to fail.

**Open.** No fix has been attempted.
