# The Python chunker reported a false gap in a recycled segment

Found by an independent test of the clients and connectors, by a model.

## How it shows

A writer resumes within the last page of the WAL of a promoted server. The next pages are of the former timeline, at their own LSNs.
`cut_wal_chunks` yields all records, and then raises `INVALID_WAL`.

## Cause

The function learns the timeline from page headers, and such content has none before the stale pages.

## Fix

It takes the `timeline` of the cursor, as the example in `docs/clients.md` shows. The content alone cannot tell such a page from WAL after a gap,
so a caller that omits the argument still gets the error.

That stays open. WAL of timeline 1 in which damage has zeroed the end of a page has the same bytes, so accepting them would omit commits silently.
Requiring the argument would break every caller that omits it.

## Test and cost

`tests/oracle/test_resumed_python_chunker.py`. The case without the argument in `tests/clients/test_wal_stream_end.py` is expected to fail. No cost.

**Closed in 0.3.0** by [requiring the end of the WAL](../proven-wal-end.md). With `end_lsn`, later pages are not read, and `timeline` is not needed. The tests are no longer expected to fail.
