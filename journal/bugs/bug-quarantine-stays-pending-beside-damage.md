# A quarantine stays pending beside an unrepairable layer

Found by a model, as a test whose duration varied. Fixed.

## How it showed

In about half of the runs of `tests/faults/test_blocked_evidence.py`, each read of the contradicted page below the split took seconds, and failed with `a finding is not final yet` for a minute.
No page was wrong, and other pages were served at once.

## Cause

A published failure is final only after it has been compared with its image again. Two tasks do that, and neither ran:

- The repairer's recheck ran only while the shard had no damage. Each read of a quarantined key also waited 2 s for it.
- `FindingReporter` ends 0.1 s after it has handled a failure, and was not started again if the publication came later.

A first test had only the damage, and passed without a fix, because the publication was fast. Three further guesses were wrong. Letting the successor skip quarantined keys changed nothing, and neither did appending the image while the server was down. The position of the cut does not matter.

## Fix

The recheck runs between the attempts at a repair that has found no source. It still follows a repair that can succeed, because it keeps each entry whose evidence it cannot read.
A read that finds a failure unconfirmed starts the reporter, which covers such a repair too.

## Tests

`FindingAvailabilityTest.FindingBecomesFinalBesideAnUnrepairableLayer` has both the damage and a slow publication. The original test requires `corruption` again. The fix has no cost.
