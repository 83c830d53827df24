# A replica returned the rows of a dropped database from a file copy with its OID

**Found by** [an independent test of the connectors](../independent-test-of-connectors-3.md), by a model, as a crash of a replica and a lead. Reproduced afterwards, and fixed.

**Symptom.** A `DROP DATABASE` removes its files without a record, as when it is cancelled on PostgreSQL 17 or 18. `CREATE DATABASE ... OID ... STRATEGY FILE_COPY` then reuses the OID.
The compute had the template's row, and a replica the dropped database's. With a complete drop, both were right.

**Cause.** Only the replay of the drop's record discards a standby's buffers; that of a file copy does not. A stock standby of a stock 15 server returned the same wrong row.
[The compute's guard](bug-reused-oid-gets-rows-of-other-tablespace.md) covered only `WAL_LOG`, because a file copy clears its directory in the store.

**Fix.** The guard applies to every creation, which it recognizes by the first directory of an OID. A move and a later tablespace add a directory to an existing one, so they pass.
The refused statement logs the removal, and its repetition succeeds. The replicas of a followed source remain like its stock standbys.

**Test.** `test_replica_has_no_former_rows_in_a_file_copy_with_a_reused_oid` in `tests/compute/test_orphaned_databases.py`. It removes the files by hand, so that it needs no race.

**Cost.** A file copy with an OID that the same server has removed lists the store's relations.
