# A saved index map listed reused pages after every restart

**Found by** an independent test of the compute, by a model. Fixed before any release had it.

**Symptom.** A B-tree had about 1,340 free pages at one clean stop, and reused all of them before the next. After each of three further restarts, an insertion of 41 rows read 1,348 pages, and the compute fetched 1,440. No answer was wrong.

**Cause.** A clean stop saved only maps that had free pages, so the store kept the version that listed them. The first page split then read and rejected each one, while it held the lock of the page to split.
That emptied the local map, which again was not saved.

**Fix.** If the written pages of a map list no free space at all, the stop reads the root of the store's version, and appends the pages if that lists a free page. The insertion now reads 4 pages, and the compute fetches 33.

**Cost.** Up to two reads from the shards for each such map, which can also be that of a table whose pages are all full. If they fail, the stop logs `index_maps_not_saved` after `--store-timeout`, and continues.

**Test.** `test_pages_that_an_index_has_reused_are_not_free_after_a_restart` in `tests/compute/test_index_maps.py`.
