# An index of a copied database missed rows after a clean restart

**Found by** two independent tests of the compute, by models.

**Symptom.** After `CREATE DATABASE ... TEMPLATE` and a new compute, a BRIN scan returned 108 of 200 rows once the table had grown. A GIN index that `pg_upgrade` had kept from
PostgreSQL 10 returned none, and such an SP-GiST index failed with `is not an SP-GiST index`.

**Cause.** `STRATEGY WAL_LOG` logs each page without the bytes between `pd_lower` and `pd_upper`. They hold a BRIN range map, and all of an old metapage. Stock PostgreSQL keeps the
written pages after a checkpoint, and a compute does not. The summaries without a map entry went stale, and the next extension of the map made them valid again.

**Fix.** Each start of a compute, restore and mount [repairs those pages](../../src/postgres/page-repairs.md). A compute also corrects `pd_lower` of an old metapage before it can be
copied, which protects replicas and standbys too.

Rebuilding the range map from the summaries would keep the index selective, but is wrong once a server of release 0.3.0 has run on the copy, and no page tells that. So the summaries are removed.
`REINDEX` in `postgres --single` would cover any access method, but neither restores nor mounts, and its time grows with the table.

**Tests.** `test_copied_brin_index_finds_all_rows_on_each_successor` and `test_copied_indexes_of_version_10_find_all_rows_on_each_successor` in `tests/compute/test_page_repairs.py`.
The second sets `pd_lower` itself. No test has a GIN index with two chains of pending pages.

**Cost.** Each start reads every BRIN index. A repaired one excludes no range until `VACUUM` or `REINDEX`.

**Not repaired.** A BRIN index whose stale summaries had all returned to the map under release 0.3.0 looks intact. The posting trees of a GIN index from PostgreSQL 9.3 or earlier,
and nonstandard pages of extensions, are lost in such a copy; only the written pages had them.
