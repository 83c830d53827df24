# A damaged record length ended Python's WAL chunks silently

**Found by** an independent reading of the clients, by a model.

**Symptom.** One flipped bit made a record longer than the remaining content. `cut_wal_chunks` omitted all later WAL without an error.

**Cause.** It took the record for an unfinished one, since it did not compare the length with the remaining length in the next page headers. The log server never saw the record.

**Fix.** A continuation with another remaining length raises `INVALID_WAL`.
A record in the last written page has no continuation. `find_record_length` derives its possible lengths from its block and data headers.
If the CRC is valid with another length than the stated one, that raises `INVALID_WAL` too.
The C++ library and `wal append` had that defect as well. `RecordReader` makes the same check when zeros or a recycled page follow the first page of a record.

**Rejected fixes.** A mismatch of the headers alone, or a later link to the record, is no proof: a standby's last page ends with recycled bytes, and a torn record can contain any data.

**Still open** for the C++ library and `wal append` if the input ends before the next page header. The reader then waits for more bytes, and that header reveals the damage.
A check at every such wait was rejected, since it would parse up to 8,000 candidate sizes for each slice of a stream.

**Test.** `test_python_chunks_end_with_an_error_at_a_damaged_record_length` in `tests/clients/test_wal_stream_end.py`,
and `tests/clients/test_damaged_record_length.py`, whose C++ cases without padding are expected to fail.

**Cost.** For content that ends within a record, at most one CRC of under a page for each header in that record.
`RecordReader` parses the candidate sizes once, at the end of the WAL.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). An incomplete record before the proven or stated end is an error. Where input may end within a record, the CRC check runs once at that end. The tests are no longer expected to fail.
