# `sdk::Writer::append` returned success for WAL that it dropped

**Found by** an independent test of the clients, by a model.

**Symptom.** After a repeated segment or one zeroed page in the stream, every call succeeded and nothing more was stored.

**Cause.** The chunker stops for good at what looks like the end of a segment file: zeros or a recycled page. Its other callers
read the file again; the library did not look at the reason for the stop. Python's `cut_wal_chunks` also ended silently, even at a
page of a later segment.

**Options.** An error at the stop itself was the first idea. It would refuse valid input: the example passes whole segment files,
whose tails are zeros or recycled pages. An error only at the next call would miss a zeroed page in the last call, and refuse a tail
that arrives in slices.

**Fix.** `WalTailChecker` examines every byte after the stop. Only zeros, and pages whose address is wholly below the last complete
record, may follow. Anything else is `kInvalidWal`, after the earlier records are saved. `cut_wal_chunks` checks the page headers after its end in the same way.

**Tests.** `tests/clients/test_wal_stream_end.py`.

**Cost.** The unused tail of a segment is read once. A copy of a segment that PostgreSQL wrote during the copying can have a gap, and now gets the error.

**Second attempt.** An independent test of this fix, by a model, found three faults (`tests/oracle/test_library_wal_tail.py`).
The fix refused a promoted server's healthy segment, whose recycled pages are of the former timeline but not below the end; a lower
timeline now also marks a page as recycled. Both libraries skipped the padding after a segment switch unread, and so dropped WAL that
a caller sent in its place. Python ignored records after zeros in the last page.
