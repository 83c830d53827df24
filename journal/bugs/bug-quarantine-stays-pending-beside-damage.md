# A quarantine stays pending beside an unrepairable layer

Found by a model, as a test whose duration varied. **Open.**

## How it showed

In about half of the runs of `tests/faults/test_blocked_evidence.py`, each read of the contradicted page below the split took seconds, and failed with `a finding is not final yet` for a minute.
No page was wrong, and other pages were served at once. In four runs, it showed with the two higher cuts, so probably if one child has both that page and the damaged one.

## Cause

Not found. By reading, a published quarantine is final only after its recheck (`has_unconfirmed_failures`), for which reads wait (`StoreState::prepare_retry`), and that recheck may not end beside a damaged layer.

Two guesses were wrong. Letting the successor skip quarantined keys changed nothing, and neither did appending the image while the server was down. No further finding is committed meanwhile.

## Test

None. That test now has a fixed cut, and requires the refusal but not its finality.
