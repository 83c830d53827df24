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

**Not repaired.** A BRIN index whose stale summaries had all returned to the map under release 0.3.0 looks intact.

## Posting trees of PostgreSQL 9.3

Their items are above `pd_lower`. With such pages made by a test, a scan of the copy returned 0 of 200 rows, without an error.

A compute now raises `pd_lower` of those pages in each GIN index whose metapage has a version below 2, so its own copies are whole. A source's copy has lost the items, which shows as a count of items that are all zero.
The repair sets an undefined bit in `pd_flags` of such a page, so PostgreSQL fails with `invalid page in block` until `REINDEX`. The items cannot be rebuilt without the operator class.

The test is `test_posting_trees_of_version_9_3_are_copied_whole_or_unreadable`; it has no internal posting page. Each start reads all of such an index, and the first holds its old posting pages in memory.

## Pages of extensions

A compute now refuses such a copy, before its first relation (`src/compute/template_check.cc`). I had thought that it does not know the template, so that a refusal would have to cover every database.
But the process that creates `PG_VERSION` next opens the template's relation map, and FUSE names that process. The compute reads the template's `pg_class`, and then every page of each relation whose access method
is an extension's. A byte that is not zero between `pd_lower` and `pd_upper` fails the statement, and the log names `STRATEGY FILE_COPY`. Generic WAL zeroes that range, so extensions that use it are not refused.
Access methods with the heap's handler are exempt, because heap pages keep stale bytes there.

A repair is not possible: a compute can append an image only while no server runs, so a kill would still lose the bytes.

The test is `tests/compute/test_extension_templates.py`. The cost is one more read of the template's `pg_class` and of its extensions' relations, and the refusal of an extension that leaves stale bytes in that range.

### Open

No fix can cover a followed source. Its WAL lacks the bytes, and does not name the template, so two templates that differ only in those bytes give the same log. Nothing detects the loss either:
a standard page has the same image. Stock standbys lose them too. A second reader, a model, agreed.

Nor can a rule tell an extension's data in the page of an ordinary table from stale bytes. `test_copy_keeps_data_between_the_bounds_of_a_page` has that case, and is expected to fail.
A second reader, a model, agreed: pruning leaves arbitrary bytes of tuples there, so a refusal would hit ordinary templates, and PostgreSQL omits that range from every later image of the page too.
