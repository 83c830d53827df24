# Small appends left a log worker full for good

Found by an independent test of the log and by a stress test, both by models. Fixed.

## How it showed

With 128 MiB for a worker, 84,000 pipelined appends of one small record each ended in `the log is full`, also after a minute without load.

## Cause

The limit of entries was reached within two segments. The cleaner never cleaned so small a journal, and woke only when a segment
started, which the limit prevented.

## Fix

Above half of the limit of entries, the cleaner works on a journal of any size, and closes the current segment if it is the only one.
The journal also wakes it after each sixteenth of that limit, so an idle worker still has no timer. A higher minimum budget would only
have moved the case to smaller entries.

## Tests

`LogProgressTest.EntryLimitBelowOneOrTwoSegmentsStopsNoAppend`, and `test_small_pipelined_appends_do_not_fill_the_index` in
`tests/faults/test_log_limits.py`.

## Cost

None below that count.
