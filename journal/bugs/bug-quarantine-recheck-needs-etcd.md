# Without etcd, a child's quarantine made its parent's healthy pages unreadable

Found by an independent test of the quarantine and repair fixes, by a model. Fixed.

## How it showed

A split child with a stored entry opened while etcd was down. Reads of other pages below the cutover failed.

## Cause

A [sealed shard asks its successors](bug-sealed-shard-misses-quarantine.md) for their failures. They first compare stored entries with
their evidence, so that no false alarm of release 0.1.0 spreads. That ran as a repair, which needs a writer term, and so etcd.

## Fix

The request makes the comparison itself. Only the removal of a false alarm still waits for a term. Sending the entries unchecked
would have left false ones in the parent, which lacks the evidence to end them.

## Tests

`test_sealed_shard_serves_healthy_pages_without_etcd` in `tests/faults/test_quarantine_outages.py`, and
`KeyRebuildTest.StoredFailuresAreConfirmedWithoutAWriterTerm`.

## Cost

A newly opened shard can compare each entry twice.
