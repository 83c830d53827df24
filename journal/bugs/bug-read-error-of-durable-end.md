# One failed read of `durable-end` made an intact journal count as lost

Found by the cluster simulator, in seed 100,003 of commit 327b710.

## How it showed

A log server started while a tenth of its disk's reads failed. Before its replica had caught up, another server lost its disk. The log never elected a leader again,
although two replicas were intact.

## Cause

Any read error of `journal/durable-end` was taken for damage. Any number of frames may then be missing, so the server's replicas became incomplete, also for later starts.
[The segments](bug-unreadable-journal-sector.md) already had a rule against that.

## Fix

The same rule: the file is damaged only if 16 reads fail over 1.5 s, each followed by a successful read of a segment. If no segment is readable either, the start is repeated.

## Tests

`JournalTest.TransientReadErrorsAtTheStartAreNoDamage`. `test_end_file_that_stays_unreadable_is_replaced` checks that a bad sector still lets the server start.

## Cost

A bad sector in that file delays the start by 1.5 s.
