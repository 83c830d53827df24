# After a cancelled `DROP DATABASE`, the store keeps the database's files

**Found by** an independent test of the connectors, by a model.

**Symptom.** On PostgreSQL 17 and 18, the statement is cancelled while it removes the files, and then repeated with success. After a clean restart,
`base/OID` exists again without a row in `pg_database`, and no statement can remove it.

**Cause.** PostgreSQL's `remove_dbtablespaces` checks for interrupts between the removal and its record, and the second run logs only directories that
exist. `remove_entry` in `src/compute/data_directory.cc` sees the removal, but nothing tells the store.

**Fix.** Each start of a writer appends `DBASE_DROP` for the directories of each database that has a relation map, but no row in `pg_database`. That also removes what a killed
`CREATE DATABASE` has left. A wrong drop would lose a database, so a row with a multixact counts as visible, and a corrupt or absent page skips the step.

**Sibling.** Before that start, `CREATE DATABASE` with the same `OID` wrote over the store's former relations. The records of `STRATEGY WAL_LOG` do not clear the directory, so the longer
catalogs of the dropped database returned at the next start: 137 rows of `pg_class`, in a run of 0.3.0 with a removal by hand. A compute now refuses the first relation of such a directory while the store has its former ones. That failure logs the removal.
A followed source can still do that, with the same result as on its stock standbys.

**Regressions,** found by an independent test of the fix, by a model, and fixed:

- A source whose last page of `pg_database` was zeroed or cut off lost the intact files of the databases in that page at the first compute's start. The step is now skipped if `pg_database_oid_index` has an entry
  without a line pointer. Damage that leaves the index consistent, such as a changed `xmin`, still looks like a drop; the files then remain until retention passes that start.
- The refusal was at the creation of `PG_VERSION`, when the removal that a failed `CREATE DATABASE` has logged can still be in the WAL buffers. So 29 of 30 immediate repetitions with the same `OID` failed.
  PostgreSQL flushes the WAL with the relation map, before the first relation, so the decision is made there. It lists the store's relations, but only for an OID that the server has removed.

The refusal at first [missed the other tablespaces](bug-reused-oid-gets-rows-of-other-tablespace.md).

**Tests.** `test_repeated_drop_of_a_database_removes_it_from_the_store` in `tests/versions/test_compute_on_later_versions.py`, and `tests/compute/test_orphaned_databases.py`.

**Cost.** A start reads `pg_database` and one of its indexes. Until the next start, the store keeps the dropped data. [A cancelled move](bug-cancelled-database-move-reappears.md) is not covered,
because its database has a row.
