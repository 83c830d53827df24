# A damaged record length ended Python's WAL chunks silently

**Found by** an independent reading of the clients, by a model.

**Symptom.** One flipped bit made a record longer than the remaining content. `cut_wal_chunks` omitted all later WAL without an error.

**Cause.** It took the record for an unfinished one, since it did not compare the length with the remaining length in the next page headers. The log server never saw the record.

**Fix.** A continuation with another remaining length raises `INVALID_WAL`. A record in the last written page has no continuation, and still counts as unfinished.

**Test.** `test_python_chunks_end_with_an_error_at_a_damaged_record_length` in `tests/clients/test_wal_stream_end.py`.

**Cost.** None.
