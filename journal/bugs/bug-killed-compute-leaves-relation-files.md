# A killed compute leaves relation files that count toward the size limit for good

Found by an independent test of upgrades and operations, by a model. **Open.**

**Symptom.** A compute was killed during a transaction that had created a table. The database without tables kept 100 MiB instead of 21, and stayed read-only
under a limit of 60 MiB. Neither `VACUUM` nor a removal of the file on the mount helped.

**Cause.** The abort records of the successor name no relation (`src/compute/skipped_transactions.cc`), and `src/controller/usage_manager.cc` counts all forks.
Stock PostgreSQL leaves such files too, but there an administrator can remove them.

**Proposed fix.** Let the successor name the relations of the aborted transactions, or add a command that logs the drop of a relation without a catalog entry.
Siblings, not run: `CREATE INDEX`, `VACUUM FULL`, `CREATE DATABASE`, and a crash of PostgreSQL or of a followed source.

**Test.** `test_relation_of_an_aborted_transaction_leaves_the_size` in `tests/compute/test_orphaned_relations.py`, an expected failure.
