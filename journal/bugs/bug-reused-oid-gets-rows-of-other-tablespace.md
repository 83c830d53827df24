# A reused database OID got dropped rows of another tablespace

**Found by** [an independent test of the connectors](../independent-test-of-connectors-3.md), by a model, by reading the fix of [the cancelled drop](bug-cancelled-database-drop-stays-in-store.md). Fixed.

**Symptom.** On PostgreSQL 17 and 18, `DROP DATABASE` is cancelled while it removes the files, and is repeated. A new database gets the same `OID`, from a template with a table outside its default tablespace.
That table had 1 row, and 9,776 after a clean restart. The first creation was refused, and its repetition succeeded. With another default tablespace, nothing was refused; random cancellations found that case too.

**Cause.** The compute checked only the directory that gets the relation map. The refused statement logs the removal of the directories that exist locally, which omits a tablespace that it has not reached yet.
`STRATEGY WAL_LOG` then wrote the first pages of a relation that the store still had at its former length.

**Fix.** `DataDirectory` remembers the OID of each database directory that the server removes. Before the first relation of a `WAL_LOG` copy with such an OID, it lists the directories in which the store has relations of that
database. If there are any, it creates them locally and refuses the relation, so that the statement's failure logs them all.

**Failed attempt.** At first the refusal repeated forever. `CREATE DATABASE` looks for every directory of its OID before it starts, and the kernel had cached those names as missing. They are no longer cached.

**Test.** `test_reused_oid_gets_no_former_rows_of_any_tablespace` in `tests/compute/test_orphaned_databases.py`.

**Cost.** Each `WAL_LOG` copy with an OID that the same server has dropped or moved lists the store's relations. Other copies no longer read a size.
