# A page that the kernel had half evicted failed its checksum

**Found by** an independent test of the compute, by a model. Partly fixed.

**Symptom.** With data checksums, `pg_basebackup` failed with `checksum verification failed` for a page of a free space map, and again at each attempt.

**Cause.** The kernel caches 4 KB. It kept one half of a fetched page, and fetched the other at a later LSN. Redo had changed the page meanwhile, although PostgreSQL had never written it.

**Fix.** With data checksums, the files of free space maps bypass the kernel's cache. They are the only ones that redo changes without PostgreSQL.

**Test.** `test_free_space_map_has_a_valid_checksum_after_a_partial_eviction` in `tests/compute/test_wal_copies.py`.

**Cost.** Each read and write of such a page outside shared buffers is a request to the compute.

## Still open

Both cases give a false checksum error, and no wrong data.

- A backup reads a page that is dirty in shared buffers, while the kernel has only the first half of its fetched version.
  `test_changed_heap_page_has_a_valid_checksum_after_a_partial_eviction` is expected to fail.
- A `read` stalls for over 2 s between the halves of [an evicted page](../compute-eviction.md#halves-of-pages).

| Option | Why not |
|---|---|
| Invalidate each fetched page before it is dropped, as the report proposed | The kernel's cache would be limited to the compute's own, which for written pages took `select-only` from 26,000 to 6,500 transactions a second. The stalled `read` remains |
| Invalidate the other half when a request names only one | The reader has already copied the first half, and the invalidation waits for a lock that this read holds |
| Bypass the kernel's cache for all relations | It ends both cases, and makes every miss of shared buffers a request. Checksums are the default from 18 on |
| Bypass it only for read-only opens, as of a backup | A direct read misses the kernel's dirty pages. If a writeback has taken only the second half of one, the backup gets the same error, for up to 30 s and under plain writes |
| Fetch the other half at the LSN of the first | It needs an LSN for each page in the kernel's cache, whose evictions the compute does not see, and a lease of the oldest |
