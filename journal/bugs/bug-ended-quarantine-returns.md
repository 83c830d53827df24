# A quarantine that a truncation had ended returned

Found by an independent test of the quarantine, by a model. Fixed.

## How it showed

`VACUUM` truncated a quarantined page, which was then readable. After retention and compactions it was refused again at every
LSN, `scrub` failed, and the shard could not merge.

## Cause

An entry applies to values whose history starts below it. Compaction dropped the truncation's barrier, after which the absent
page's history started at 0. Only a new primary removed ended entries, by the same test, and only those with an image as evidence.

## Fix

Compaction keeps a barrier that ends a failed key or range. The primary removes the expired entries of any cause whenever its
oldest LSN has advanced, and a later compaction drops the barrier. An entry whose barrier an earlier release has dropped is removed
if its page once contradicted an image and is now absent. Storing an end LSN in the entry would not work for ranges, whose keys end
separately. The ranges of lost blocks are unchanged, and never expire.

## Tests and cost

`test_quarantine_that_a_truncation_has_ended_is_removed` in `tests/faults/test_quarantine.py`, and
`VerifierTest.QuarantineStaysEndedAfterItsTruncationHasExpired`. Each such compaction is followed by one replay of each failed key.
