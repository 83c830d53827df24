# A clock that was ahead for 3 s stopped retention

Found by an independent test of earlier suspicions, by a model.

## How it showed

After the controller's clock had been a year ahead, `retention_lsn` stayed fixed, also after a restart and `--retention 0`.

## Cause

A sample was refused unless it was later than the last one, and the target stopped at the first sample within the window.

## Fix

The controller cannot tell a sample from the future from a present clock that is behind. Clamping or dropping such samples is
wrong in the second case: new samples get old times, and the whole window expires when the clock is corrected.

Future samples are therefore kept, but block neither a new sample nor the expiry of a later one, for which a whole window has
passed on the present clock. A sample that predates a plausible earlier one is dropped, which only keeps history longer. No
round is scheduled more than one window ahead.

## Tests

`tests/faults/test_controller_clock.py`; `RetentionClockTest`, also for an idle log and a clock that was behind.

## Cost

None.

## A lease from such a clock

A lease of 2 s, granted while the clock was a day ahead, held retention until its wrong expiry. Clamping the expiry is wrong for the same reason as for samples.

A lease now also stores its longest duration, and a random ID of its last grant. The controller ends it when it has seen that ID for that long on its
monotonic clock, which is right whichever wall clock was wrong. A new term starts the count again, so it can only lengthen a lease.
Until then `database retention` shows the wrong expiry. A lease from an earlier release counts as one of 30 days.

Tests: `tests/faults/test_state_after_faults.py`; `LeaseClockTest`, also for a takeover, an extension and a clock that is behind.
The cost is about 12 bytes for each lease in version 3 of the database's record.
