# An election filled a journal's disk

Found by an independent stress test, by a model. Partly fixed.

## How it showed

In an outage of the object store, a follower with a smaller disk reached its journal's limit. It was appointed, fetched the whole missing
log, and filled its disk. It stayed down after the store had returned, until it was restarted.

## Cause

Leaders and followers checked the journal's limits; a candidate did not. A journal releases a segment only after a durable write, so
on a full disk it frees nothing.

## Fix

A candidate applies the follower's limits to each fetch. If they stop it, its election stalls, and
[another member is appointed](bug-stalled-election-is-never-replaced.md).

If other data takes the rest of the disk, the server still needs free space before it can recycle, and reports itself unhealthy until
then. A reserved segment alone would not change that: records become durable in order, so waiting entries would use it first.

## Tests

`LogProgressTest.CandidateFetchesNoMoreThanItsJournalMayHold`. The case on real disks needs 3 GB and 4 minutes.

## Cost

Such a failover takes 3 s more.

## Still open

Other data fills a follower's disk of 128 MiB while archive uploads fail and appends continue. In the 12 s after uploads work
again, it releases no segment. If the other data is removed, it does. `tests/faults/test_unusable_journal.py` has the
expected failure.
