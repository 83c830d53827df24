# A quarantine that a truncation had ended returned in a second copy

Found by an independent test of the core, by a model. Fixed.

## How it showed

A failed page was copied to a second database, and truncated there. After retention had passed that, a copy of the second database refused the absent
page, and `export` failed.

## Cause

Compaction [keeps a barrier that ends a quarantine](bug-ended-quarantine-returns.md), but looked for one only in the failed key's own database. Without
it, the absent page seemed to derive from the first copy.

## Fix

It also keeps the last barrier of the same block of that relation number in any other database. Following the actual copies would need their expired
list in the compaction, to save at most one barrier for each failed key and database. The ranges beyond 4,096 failed keys are not covered.

## Test

`test_truncation_ends_a_quarantine_for_later_copies` in `tests/faults/test_quarantine_expired_copies.py`.
