# After a cancelled `DROP DATABASE`, the store keeps the database's files

**Found by** an independent test of the connectors, by a model.

**Symptom.** On PostgreSQL 17 and 18, the statement is cancelled while it removes the files, and then repeated with success. After a clean restart,
`base/OID` exists again without a row in `pg_database`, and no statement can remove it.

**Cause.** PostgreSQL's `remove_dbtablespaces` checks for interrupts between the removal and its record, and the second run logs only directories that
exist. `remove_entry` in `src/compute/data_directory.cc` sees the removal, but nothing tells the store.

**Fix.** Each start of a writer appends `DBASE_DROP` for the directories of each database that has a relation map, but no row in `pg_database`. That also removes what a killed
`CREATE DATABASE` has left. A wrong drop would lose a database, so a row with a multixact counts as visible, and a corrupt or absent page skips the step.

**Sibling.** Before that start, `CREATE DATABASE` with the same `OID` wrote over the store's former relations. The records of `STRATEGY WAL_LOG` do not clear the directory, so the longer
catalogs of the dropped database returned at the next start: 137 rows of `pg_class`, in a run of 0.3.0 with a removal by hand. A compute now refuses to create `PG_VERSION` in an empty directory whose relation map the store still has.
A followed source can still do that, with the same result as on its stock standbys.

**Tests.** `test_repeated_drop_of_a_database_removes_it_from_the_store` in `tests/versions/test_compute_on_later_versions.py`, and `tests/compute/test_orphaned_databases.py`.

**Cost.** A start reads `pg_database`, and `CREATE DATABASE` one size. Until the next start, the store keeps the dropped data. [A cancelled move](bug-cancelled-database-move-reappears.md) is not covered,
because its database has a row.
