# A sequence repeated committed values after a clean restart

**Found by** an independent test of the compute, by a model.

**Symptom.** After `CREATE DATABASE ... TEMPLATE`, `SET LOGGED`, or `ALTER SEQUENCE` with `START WITH` or `AS`, then inserts, a checkpoint and a new compute,
20 committed IDs existed twice. A source that had moved to a compute, a branch, a restore and a mount did the same.

**Cause.** Those statements log the sequence with `log_cnt > 0`. PostgreSQL does not log the next `log_cnt` calls of `nextval`, and leaves them to the next checkpoint.
The store has only the results of redo.

**Fix.** Each start of a compute, restore and mount [advances such a sequence](../../src/postgres/page-repairs.md) by `log_cnt` increments. It finds the sequences in `pg_class`
and their increments in `pg_sequence`, which it reads from the store. It does so twice if needed: with the committed rows, and as if the prepared transactions had committed.

| Rejected | Reason |
|---|---|
| Images of the written pages at each checkpoint | PostgreSQL assigns the LSNs, and a written page can be older than its last record |
| A repair at a clean stop | It misses kills, branches and moved sources. With the repair in `restore`, moving out needs none |
| `nextval` in `postgres --single` | It needs a server for each database, and does not help a restore or a mount |
| A list of affected sequences, kept by the router | A format change that lacks all history so far |

**Tests.** `tests/compute/test_page_repairs.py`, `tests/versions/test_page_repairs_of_each_version.py`. `tests/compute/test_successor_files.py` compares all relation and SLRU files
across a restart; without the repairs it reports the sequence and BRIN pages, and nothing else.

**Cost.** Such a sequence skips up to 32 values, so a restore can differ there from stock recovery, which repeats them. Each start reads `pg_class` of every database, and each sequence.
On a loaded machine with 3 cores, the median of 4 starts rose from 0.15 to 0.17 s for an empty cluster, from 0.31 to 0.48 s with 10,000 sequences, and from 0.50 to 0.72 s with 50 more databases.

**Missed sibling.** An independent test of the fix, by a model, locked the sequence's catalog row and aborted an update of it. The check took every multixact with an update for a deletion, found no
visible row, and silently left the page. It now reads the updater from `pg_multixact`.
