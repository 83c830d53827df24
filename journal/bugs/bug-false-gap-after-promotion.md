# `wal append` reported a gap in a promoted server's `pg_wal`

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

All records were appended, and the command exited 1 with `gap in the WAL`.

## Cause

A promotion recycles a received but unreplayed segment, possibly under its own number on the new timeline. Its pages have the
expected addresses, which was all that was compared.

## Fix

A page of an older timeline than the last record counts as recycled, in the search for later WAL and in the record reader.

A review by a model found that several such segments get lower numbers, so the timeline is compared before the address.
`tests/oracle/test_similar_histories.py` has that test.

## Tests

`tests/oracle/test_standby_sources.py`: `test_append_ignores_segments_that_a_promotion_has_recycled`.

## Cost

None.
