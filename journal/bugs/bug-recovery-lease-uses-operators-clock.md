# A recovery on a slow clock lost short leases

Found by an independent test of the operator's tools, by a model.

## How it showed

The clock of the machine that ran `metadata recover` was 2 h behind. Retention passed a lease of one hour at once.

## Cause

Short leases are not in the backup. The command replaces them with one lease, whose expiry it took from its own clock.

## Fix

The command marks that expiry as an estimate. The controller replaces it before it first expires any lease. An unlimited
expiry as the mark would have been shown to operators until then.

## Tests

`tests/faults/test_controller_clock.py`; `RetentionClockTest`.

## Cost

The hour starts up to one collection interval later.
