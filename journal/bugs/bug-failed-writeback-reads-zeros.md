# Fetched pages whose writeback had failed read as zeros

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

A query fetched a table while the overlay's disk failed writes. After the kernel had evicted the pages, it counted 1,440 of
200,000 rows. Data checksums accept a page of zeros.

## Cause

A fetched block was local as soon as its buffered write returned. Nothing syncs a file that is only read, so nobody saw the
error.

## Fix

The mount keeps a CRC of each fetched block until its bit is durable. A read, a partial write and a sync compare the block
with it. A block that differs is fetched again, so the query succeeds.

| Other option | Result |
|---|---|
| Sync each fetch | A disk flush in every cold read |
| Ask for writeback errors with `sync_file_range` | The error is lost with an evicted inode, so each fetched file would have to stay open |
| Compare after the sync instead of before it | A concurrent second fetch would pass the comparison from the cache, without being durable |

## Tests

`test_fetched_pages_whose_writeback_failed_are_fetched_again` in `tests/mount/test_disk_faults.py`, and the three tests of a
lost block in `src/mount/inherited_segment_test.cc`.

## Cost

Up to 512 KiB of memory for each 1 GB segment with unsynced fetches. A sync reads these blocks once more.
