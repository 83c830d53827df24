# A shared layer keeps pages of a deleted parent

**Found by** a review of the known limits, by a model, and reproduced. **Open.**

**Symptom.** After `database delete`, pages that the parent wrote after a branch point stay in the object store while the branch references their layer, which an idle branch does for good.
No read returns them.

**Cause.** A branch shares whole files, including one that spans its branch point.

**No fix has been attempted.** Each shard of each descendant would have to open and rewrite such layers after the deletion, and the backups would have to release the old ones.

Free blocks, old versions in a bucket and the disk of a server that never returns are beyond the cluster's reach, and are [stated limits](../../docs/operations.md#erasure-of-a-deleted-database).

**Test.** `test_pages_after_a_branch_point_leave_the_store_with_their_database` in `tests/faults/test_erasure.py` is expected to fail.
