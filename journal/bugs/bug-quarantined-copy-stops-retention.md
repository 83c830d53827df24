# One failed page of a database copy stopped retention and exports

Found by an independent test of the quarantine and repair fixes, by a model. Fixed.

## How it showed

Two shards, a `FILE_COPY` of a quarantined version, retention beyond the copy, and a restart. FSM pages of healthy small tables were
then unreadable, and retention repeated `cannot resolve key=...:fsm:2 ...: LSN too old`, also after the failed table was dropped.

## Cause

Retention stored no image of an empty value, which is right only if the copy then counts as materialized. One skipped key prevents
that. An empty FSM page was then resolved through the barrier, from another shard's heap page below the retention LSN.

## Fix

Retention stores an image of each copied FSM key that has pieces, even if it is empty. That also covers a copy that a lost range keeps
unmaterialized. A second pass only after a skip would save those images, but needs another scan and a rarely used path.

Release 0.2.0 reached the same state after an hour. Retention now skips such an FSM page after an hour, and it stays unreadable.
That path has no test.

## Tests

`test_failed_page_of_a_copy_stops_neither_retention_nor_export` in `tests/faults/test_quarantine_copies.py`.

## Cost

One empty image for each such key.
