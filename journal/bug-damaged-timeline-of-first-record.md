# A log without a base backup adopts a damaged timeline with its first record

**Found by** a reading of the [fix for a damaged page timeline](bug-damaged-page-timeline.md), by a model. It is open.

**Symptom.** A flipped bit raises the timeline of the page on which the first record of an empty log ends. The libraries report success and omit the later pages, and the log
then refuses the intact WAL. `wal append` is affected only if that page is not the first of its segment.

**Cause.** No CRC covers a page header, and an empty log has no timeline to compare it with.

**Rejected fix.** Refusing a lower timeline on the next page would refuse valid input: a promoted server's recycled segment with one written page has the same headers.
The writer would have to state the timeline, which changes both libraries' interfaces and the protocol.

**Test.** `tests/clients/test_damaged_page_timeline.py`.
