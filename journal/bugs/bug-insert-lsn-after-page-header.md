# `page get` timed out at the insert LSN of an idle source

Found by a model while it tested reads after a segment switch. Fixed.

## How it showed

After `pg_switch_wal()`, PostgreSQL reports 0/1300028 while the log ends at 0/1300000. `page get` at that LSN waited until
its timeout. It never returned a wrong page.

## Cause

If a record ends with a page, the insert LSN is after the next page header, which the log gets only with the next record.
`restore` and `export` already resolved such an LSN.

## Fix

The `page` commands read at the end of the log if their LSN is just after a page header there. A fix in the shard would also
serve the libraries, but a shard that answers above its replayed LSN could answer beyond a cutover.

A review by a model found that one look at a log that still lags is not enough. The command first reads at the start of that
WAL page, which waits for the log. `tests/oracle/test_similar_histories.py` has that test.

The libraries read at the start of the page for any LSN just after a page header, because no record can end within one. If that is too
old, as when the LSN is the first retained one, they read at the LSN itself. Only a segment's header is longer, so at 40 bytes after a multiple
of 1 MiB they ask the log once for the segment size.

## Tests

`tests/clients/test_wal_page_boundaries.py` covers both libraries and both headers.

`tests/oracle/test_import_input.py`: `test_page_is_readable_at_the_insert_lsn_after_a_segment_switch`.

## Cost

One request to the log for such an LSN. While the log is down, a library that does not know the segment size waits 1 s for it, and then
reads at the given LSN.
