# `wal append` takes a damaged page timeline for a torn record

**Found by** an independent test of the [fix for a damaged page timeline](bug-damaged-page-timeline.md), by a model.

**Symptom.** A flipped bit raises the timeline of a page that lies within one record, and less than 512 KiB of WAL follow.
`wal append` omits the later commits, notes a torn record, and exits with status 0. The documented status is 1.

**Cause.** The chunker stops at the next page, whose timeline is lower. `SegmentReader::check_end_of_wal` assumes that all written pages below `read_lsn_`
belong to the incomplete record, and looks for later WAL only after them.

**Fix.** It refuses any of those pages whose timeline exceeds that of the directory's history at the page's end. Refusing the lower timeline of the next page
would refuse a promoted server's recycled segment.

**Timeline 0.** A later test flipped 66 timeline bits. Two flips, which set the timeline of the WAL's last page to 0, still looked like a torn record, and one omitted a commit.
Both libraries omitted that page too. Timelines start at 1, so `RecordReader`, `WalTailChecker`, `SegmentDirectory` and Python's `check_unused` no longer take 0 for a former timeline.

**Still open** for a last page whose timeline is lowered to another valid one, as from 3 to 2. A promoted server's recycled segment has the same header.
The CRC of the record that continues on that page was rejected as evidence: if both timelines have run the same statement, the abandoned page completes a torn record of valid WAL.

**Cost.** One more header read for each page of a torn record.

**Test.** `tests/oracle/test_damaged_timeline_near_wal_end.py`, and `test_lower_timeline_of_the_last_page_is_reported` in `tests/clients/test_damaged_page_timeline.py`,
whose cases on timeline 3 are expected to fail.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). Such a page lies before the proven or stated end, so it is an error. The tests are no longer expected to fail.
