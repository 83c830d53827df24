# After a cancelled `DROP DATABASE`, the store keeps the database's files

**Found by** an independent test of the connectors, by a model.

**Symptom.** On PostgreSQL 17 and 18, the statement is cancelled while it removes the files, and then repeated with success. After a clean restart,
`base/OID` exists again without a row in `pg_database`, and no statement can remove it.

**Cause.** PostgreSQL's `remove_dbtablespaces` checks for interrupts between the removal and its record, and the second run logs only directories that
exist. `remove_entry` in `src/compute/data_directory.cc` sees the removal, but nothing tells the store.

**Proposed fix.** At each start of a writer, append `DBASE_DROP` for each directory whose OID `pg_database` lacks.

**Siblings.** By the code, branches, restores and `read` tokens get the dropped rows, and these count toward the size limit. The cleanup of a failed
`CREATE DATABASE` uses the same function. [A cancelled move](bug-cancelled-database-move-reappears.md) has the same kind of cause.

**Test.** `test_repeated_drop_of_a_database_removes_it_from_the_store` in `tests/versions/test_compute_on_later_versions.py` is expected to fail. It
repeats its setup until a cancellation has hit the removal.

**Open.** No fix has been attempted.
