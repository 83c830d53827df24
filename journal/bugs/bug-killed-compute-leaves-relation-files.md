# A killed compute leaves relation files that count toward the size limit for good

Found by an independent test of upgrades and operations, by a model.

**Symptom.** A compute was killed during a transaction that had created a table. The database without tables kept 100 MiB instead of 21, and stayed read-only
under a limit of 60 MiB. Neither `VACUUM` nor a removal of the file on the mount helped.

**Cause.** The abort records of the successor name no relation (`src/compute/skipped_transactions.cc`), and `src/controller/usage_manager.cc` counts all forks.
Stock PostgreSQL leaves such files too, but there an administrator can remove them.

**Fix.** Each start of a writer finds the files that `pg_class` names only in row versions whose inserting transaction is neither committed nor prepared. It appends an abort of that transaction
which drops the file (`src/cli/class_catalogs.cc`), so replicas and stock standbys drop it too.

| Option | Why not |
|---|---|
| Drop every file that no visible row names | A lost page of `pg_class` would then delete tables. The chosen rule needs a row as evidence |
| Track the creations in the WAL | A successor would have to read the log from the start of the oldest open transaction, which may be released |
| A command that drops a relation | The tenant would stay read-only until an operator runs it |

Nothing is dropped if the start has skipped a corrupt page, if the store lacks the transaction's status, or if a relation map names the file: the rewrite of a mapped catalog takes effect before its commit.

**Limits.** A file without such a row stays, as on stock PostgreSQL: the copy of an `ALTER TABLE ... SET TABLESPACE` that was still running, the rewrite of a shared catalog, and a file whose row was pruned before a compute of
this release started, as after the crash of a followed source. These were read, not run.

**Tests.** `tests/compute/test_orphaned_relations.py`. Its second test kills a compute during a truncation, a rewrite, a reuse of an index's file and an index build, beside a prepared transaction and a stock standby.

**Cost.** Each start reads the pages of `pg_xact` for the unfrozen rows of `pg_class`.
