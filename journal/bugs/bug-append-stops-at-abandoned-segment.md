# `wal append` omitted the switch record before an abandoned segment

Found by an independent test of these fixes, by a model. It was a regression of [a partial fix](bug-append-takes-abandoned-records.md).

## How it showed

A standby's WAL ended with a segment switch, and its next segment had WAL of an abandoned timeline. The command omitted the switch record, with exit status 0.
If the log already ended at that boundary, it failed with `abandoned timeline`.

## Cause

The reader stops before the page that precedes an abandoned one, but a switch record ends with its segment. At the boundary, the first abandoned page
itself counted as written by the standby.

## Fix

A page counts as written only with the timeline of the history. A complete record that includes an unwritten page is a switch, and is returned.
Omitting the limit for every unwritten page would be wrong: a running standby can write that page during the command.

## Test and cost

`test_append_includes_the_switch_before_an_abandoned_segment` in `tests/oracle/test_abandoned_records_in_standby_wal.py`. No cost.
