# Hint bits and command IDs without a residual

The store has neither. Both are now added to a fetched page, from little state. With data checksums, the kernel can join halves of two fetches, so a page's patch changes only while it has a written entry.

## Hint bits

**Problem.** With data checksums, each scan of a table after a restart logged all of it again: 113; 113; 113; 113 MB, against 113; 0; 0; 0 on stock PostgreSQL. Without images the WAL is small, but each page is still
dirtied, written back and compared, and such scans ran at 0.34 to 0.64 times the speed of stock.

| Option | Result |
|---|---|
| Keep hints as residuals | 250 bytes or more for each page, and lost at a restart |
| Log hinted pages at eviction | A compute cannot append while its server runs |
| One bit for a page: all its tuples were hinted | Unsafe. A fetch can return a later version, and half of that can enter a written page |
| `pg_xact`, for every transaction that has a commit record | Unsafe. PostgreSQL trusts a hint before it checks that the transaction has left the process array |
| **`pg_xact`, below the oldest active ID of the last checkpoint** | Each hint is true for any version of the page. One bit for a page records that it was dropped too early for a stable result |

**Result.** After a restart or an eviction, a scan dirties no page (`tests/compute/test_hints.py`). Together with [images off](compute-page-images.md), the scan of 130 MB after a restart
wrote no WAL instead of 133.6 MB, and took 0.45 and 0.42 s instead of 1.0 to 1.9 s, on a loaded machine. Stock PostgreSQL, whose files stay in the kernel's cache, took 0.06 and 0.10 s. The hints were not timed alone.

A page gets hints only if one tuple points to itself, since an extension's pages can also lack a special space. An imported page with a wrong checksum stays unchanged.

**Left.** The first test dirtied 42 pages, through `pd_prune_xid`: a full page with an aborted deletion is examined again after each fetch. Dead index entries lose their hints too.
Replicas, and servers that start with prepared transactions, set no hints.

## Command IDs

**Problem.** `BEGIN; TRUNCATE; COPY` left 389 bytes in memory for each evicted page. The default quota was full at a table of 90 GB, and the server replaced at 180 GB (extrapolated).

**Chosen.** If setting one command ID in all tuples of one transaction makes the store's page equivalent, the page is dropped, and an interval map records that pair. The comparison stays the only rule, so a page of two commands keeps its residual.

A run stays after its transaction, until its pages are written again: removing it would change their checksums. So a run starts only in a file that has 64 such residuals, and short transactions leave none.

**Result.** Two loads of 2,000 pages leave fewer than 200 residuals instead of one for each evicted page, and a cursor between them sees only the first (`tests/compute/test_local_quota.py`).
A `COPY` of 56 MiB, which exhausted a quota of 1 MiB, left 52 residuals in 17 kB.

**Left.** A load with one command for each row [still has a residual for each page](bugs/bug-local-quota-is-enforced-late.md).
