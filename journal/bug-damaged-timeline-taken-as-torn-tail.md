# `wal append` takes a damaged page timeline for a torn record

**Found by** an independent test of the [fix for a damaged page timeline](bug-damaged-page-timeline.md), by a model.

**Symptom.** A flipped bit raises the timeline of a page that lies within one record, and less than 512 KiB of WAL follow.
`wal append` omits the later commits, notes a torn record, and exits with status 0. The documented status is 1.

**Cause.** The chunker stops at the next page, whose timeline is lower. `SegmentReader::check_end_of_wal` assumes that all written pages below `read_lsn_`
belong to the incomplete record, and looks for later WAL only after them.

**Fix.** It refuses any of those pages whose timeline exceeds that of the directory's history at the page's end. Refusing the lower timeline of the next page
would refuse a promoted server's recycled segment.

**What remains.** A later test flipped 66 timeline bits. Two flips, which set the timeline of the WAL's last page to 0, still looked like a torn record, and one omitted a commit.

**Cost.** One more header read for each page of a torn record.

**Test.** `tests/oracle/test_damaged_timeline_near_wal_end.py`.
