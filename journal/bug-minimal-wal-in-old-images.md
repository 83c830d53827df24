# A `wal_level=minimal` period in a database of 0.1.0 can leave no trace

Found by a model while it added the checks of the input. Open.

## How it showed

It follows from the code, and was not reproduced. 0.1.0 accepted the change to `wal_level=minimal`. Once its retention has
folded that record into an image of the control page and released the log, restores can silently lack the rows that were
never logged.

## Cause

The control page of 0.1.0 has only the present `wal_level`. Its imports were not checked either.

## Fix

None is possible from the stored data: after the source has returned to `replica`, the control page and the retained log are
those of a healthy database, and a table that was filled without WAL looks like an empty one. Refusing every database of
0.1.0 whose log has been released would make the healthy ones unreadable. Only the source knows, so the operator must import
such a database again.

## Tests

None, since no observable state tells the two cases apart. [input-checks.md](input-checks.md) describes the detection while
the record is retained.

## Cost

None.
