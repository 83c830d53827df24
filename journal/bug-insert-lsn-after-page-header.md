# `page get` timed out at the insert LSN of an idle source

Found by a model while it tested reads after a segment switch. Fixed for the commands.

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

## Tests

`tests/oracle/test_import_input.py`: `test_page_is_readable_at_the_insert_lsn_after_a_segment_switch`.

## Cost

One request to the log for such an LSN. A library call at it still waits for the next record.
