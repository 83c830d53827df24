# Evicting a page that PostgreSQL has written

**Problem.** The store has the page that recovery would produce. A running primary also needs state that the WAL lacks: command IDs,
speculative tokens, B-tree cycle IDs, a sequence's position, and whole index builds that are logged at their end.

A prototype ran ten tests of such states, with 512 kB of buffers and no cache:

| Rule | Tests passed | Why |
|---|---|---|
| Evict once the page's LSN is acknowledged | 2 | |
| Also wait for the transactions that ran at the write | 4 | VACUUM and concurrent builds have no transaction ID. It returned wrong rows and corrupted indexes |
| **Compare with the store's page, and keep the difference** | 10 | An unknown difference costs space, not correctness. It costs one store read for each evicted page |

With the comparison disabled here, 8 of the 10 tests of `tests/compute/test_eviction.py` without checksums fail: four with wrong rows or a corrupt index, and four
at their check for a residual. The tests of a cleared visibility bit and of speculative insertions first passed that way: other dirty buffers flushed the WAL, and
a random load never evicted a token. Both now hold the state deterministically.

## Pages that have changed again

The first version compared only at the acknowledged LSN. A page that was dirty in shared buffers again then differed by whole tuples, or by a
compaction. `pgbench` at scale 20 with 16 MB of buffers made 3,668 such residuals in 20 s, and their only bound was `shared_buffers`.
Dropping them unseen is probably safe, but redo advances some LSNs that the primary does not, and the rule would no longer be a comparison.
They are now read a second time, at their own `pd_lsn`. A run of 110 s made none, with a retention of 0.
That was wrong for some pages whose halves are of two versions; see the [independent test](compute-independent-test.md).

## Deleted GIN pages

A mixed load on six access methods left 221 lasting residuals of a whole page, all deleted pages of a GIN pending list. Redo empties them and the primary does not.
Their content is now disposable. Nothing else was unexplained.

A B-tree cycle ID keeps its residual until the page changes or the server is replaced. Releasing it when the index shows a later ID was rejected: the IDs have
16 bits and wrap, so "later" is a guess, and a wrong one corrupts the index to save 250 bytes.

## Halves of pages

The kernel caches 4 KB. After an eviction it can combine a written half with a fetched one. That is harmless without data checksums, because the versions differ only in
hints, so nothing is done. With them it is `invalid page`, which the test reproduces when the invalidation is disabled.

| Option | Result |
|---|---|
| Turn checksums off in the local `pg_control` | Changes what `SHOW data_checksums` reports. Not built |
| FUSE's invalidation notice | It waits for requests while it holds the device open, so a process that is killed then would never exit. Not built |
| `posix_fadvise` | Skips locked pages without saying so. Not built |
| **Punch a hole through the mount, from a thread without the device's descriptor** | The kernel writes the range back and drops it; the request itself is ignored. Eight kills under load left no process |

The page first becomes a residual, so that a full cache never waits for an invalidation, which waits for writeback, which waits for the cache. It is dropped 2 s later unless it was
read again. A `read` that stalls for longer between its two halves would get a checksum error. The price is that evicted pages also leave the kernel's cache: `select-only`
right after a load of 8 times the cache ran at 6,500 transactions a second, and at 26,000 without checksums (single runs on a loaded machine).

## The lease

A residual needs its base. The first lease lasted 30 minutes and covered all local WAL segments, which at 120 MB/s retains 200 GB, and every idle compute renewed it. It now lasts a
minute. Sequences and free space maps are stored without a base, so an idle compute usually holds none. Ordinary reads need no lease: they are at the end of the log,
with the last written LSN as `not_modified_since`.

## Findings from the comparison: not built

A heap tuple whose data differs at the written page's own `pd_lsn` is evidence of a replay bug. Today it only leaves an `unexplained` residual. A finding needs three more parts:

- Proof that the page is one version. Without data checksums its halves can be of two, and a false finding quarantines a healthy page. A forced writeback, after which the entry is unchanged, would do.
- The right to report. Findings need the scope `admin`, which a compute lacks.
- A repair from a supplied page. A shard rebuilds only from the log, which repeats the bug, and a page that the compute cannot read gets no later image to end the quarantine. A clean stop now appends that image; see [the open bug](bugs/bug-compute-reports-no-replay-mismatch.md).
