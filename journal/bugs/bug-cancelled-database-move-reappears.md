# A cancelled `ALTER DATABASE ... SET TABLESPACE` reappears at each start

**Found by** an independent test of the connectors, by a model.

**Symptom.** The statement is cancelled after its copy, and the compute restarts cleanly. The repeated move fails with `some relations of database
"shop" are already in tablespace`, and `DROP TABLESPACE` with `is not empty`. The store keeps a second copy of the database. Stock PostgreSQL accepts
both statements.

**Cause.** PostgreSQL's `movedb_failure_callback` removes the logged copy without a record, so `src/cli/compute_command.cc` lists it again.

**Fix.** Each start of a writer logs the drop of a directory that has a relation map outside of its database's default tablespace. It keeps the directory while any row version of the
database's `pg_class` names a relation there, since later statements can have created one. A start after that relation's drop and a `VACUUM` removes it.
Dropping the other files of such a directory would need a transaction ID, and the relation there prevents both statements anyway.

**Siblings.** The rule also covers a kill during the move, on either side of its commit; a kill before the commit was run once, without a lasting test. The copy of a database that was dropped before the restart had already been covered by
[the fix of a cancelled drop](bug-cancelled-database-drop-stays-in-store.md). A restore or mount of an LSN before the next start has the copy, as stock recovery does.

**Tests.** `test_cancelled_database_move_can_be_repeated_after_a_restart` and `test_table_in_the_destination_of_a_cancelled_move_is_kept` in `tests/compute/test_cancelled_statements.py`.

**Cost.** None: a start already reads both catalogs.
