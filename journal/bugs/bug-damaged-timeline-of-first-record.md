# A log without a base backup adopts a damaged timeline with its first record

**Found by** a reading of the [fix for a damaged page timeline](bug-damaged-page-timeline.md), by a model. It is fixed for `wal append`, and open for the libraries.

**Symptom.** A flipped bit raises the timeline of the page on which the first record of an empty log ends. The libraries report success and omit the later pages, and the log
then refuses the intact WAL. `wal append` was affected only if that page was not the first of its segment.

**Cause.** No CRC covers a page header, and an empty log has no timeline to compare it with.

**Partial fix.** `SegmentReader::check_first_chunk` compares each page of an empty log's first chunk with the directory's history before the chunk is sent.
That costs one header read for each of those pages.

**Rejected fix.** Refusing a lower timeline on the next page would refuse valid input: a promoted server's recycled segment with one written page has the same headers.
The writer would have to state the timeline, which changes both libraries' interfaces and the protocol.
No check of later pages suffices either: a caller may pass the first page alone, and its records are then committed.

**Test.** `tests/clients/test_damaged_page_timeline.py`.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). The libraries start an empty log only on the stated timeline, by default 1. The tests are no longer expected to fail.
