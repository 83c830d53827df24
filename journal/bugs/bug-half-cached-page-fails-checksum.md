# A page that the kernel had half evicted failed its checksum

**Found by** an independent test of the compute, by a model. Fixed for backups; a stalled `read` is open.

**Symptom.** With data checksums, `pg_basebackup` failed with `checksum verification failed` for a page of a free space map, and again at each attempt.

**Cause.** The kernel caches 4 KB. It kept one half of a fetched page, and fetched the other at a later LSN. Redo had changed the page meanwhile, although PostgreSQL had never written it.

**Fix.** With data checksums, the files of free space maps bypass the kernel's cache. They are the only ones that redo changes without PostgreSQL.

**Test.** `test_free_space_map_has_a_valid_checksum_after_a_partial_eviction` in `tests/compute/test_wal_copies.py`.

**Cost.** Each read and write of such a page outside shared buffers is a request to the compute.

## Heap and index pages

**Symptom.** The same error for a page that is dirty in shared buffers, while the kernel has only the first half of its fetched version. The defaults of PostgreSQL 18 suffice.

**Cause.** A backend reads a page only if it is not in shared buffers, so the store's version is then the file's. A backup reads every page.

**Fix.** PostgreSQL opens a relation read-only only to copy it. With data checksums, such a handle bypasses the kernel's cache, and all others keep it. Two more parts answer the objection in the table below:

- The opening waits for a writeback of the file, from the thread that punches holes. A replica's redo of `CREATE DATABASE ... STRATEGY FILE_COPY` copies files without a sync, and would otherwise lose pages.
- A written page gets a new checksum, because the kernel may have written back only one half. Such a page has changed since the backup's checkpoint, so the backup's WAL has its image. A fetched page gets its checksum from the compute anyway.

**Tests.** The last three in `tests/compute/test_wal_copies.py`, of which the first two fail on release 0.4.0; `CopyGetsAValidChecksumForAHalfWrittenPageAndNoHalfOfANewOne`.

**Cost.** On 4 CPUs of a loaded machine, three runs each. `select-only` had 4 clients, 150 MB of data and 16 MB of shared buffers. The backup was of 170 MB that the kernel had cached, to `--target=blackhole`.

| Rule | `select-only`, 1,000 a second | Requests; CPU time of the compute, for a transaction | Backup, s |
|---|---|---|---|
| Everything cached | As the last row, whose code it shares | | 0.85; 0.71; 0.87 |
| Every handle bypasses the cache | 20; 24; 30 | 1.59; 25 to 33 µs | Not measured |
| **Read-only handles bypass it** | 67; 47; 46 | 0; 0 | 0.80; 1.04; 1.28 |

A backup now also fetches the pages that only the kernel's cache has, and no longer displaces that cache.

**Still open,** by reading: a backend's `read` that stalls for over 2 s between the halves of [an evicted page](../compute-eviction.md#halves-of-pages) fails its statement. Only the second row would end that.

| Option | Why not |
|---|---|
| Invalidate each fetched page before it is dropped, as the report proposed | The kernel's cache would be limited to the compute's own, which for written pages took `select-only` from 26,000 to 6,500 transactions a second. The stalled `read` remains |
| Invalidate the other half when a request names only one | The reader has already copied the first half, and the invalidation waits for a lock that this read holds |
| Bypass the kernel's cache for all relations | It ends both cases, and makes every miss of shared buffers a request. Checksums are the default from 18 on |
| Bypass it only for read-only opens, without the two parts above | A direct read misses the kernel's dirty pages. If a writeback has taken only the second half of one, the backup gets the same error, for up to 30 s and under plain writes |
| Fetch the other half at the LSN of the first | It needs an LSN for each page in the kernel's cache, whose evictions the compute does not see, and a lease of the oldest |
