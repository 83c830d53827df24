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

A lease that was granted during the error still lasts until its wrong time. `database release-lease` ends it.

## Tests

`tests/faults/test_controller_clock.py`; `RetentionClockTest`, also for an idle log and a clock that was behind.

## Cost

None.

## Still open

A lease of 2 s, granted while the clock was a day ahead, still holds retention 15 s after the correction. Without the offset
it expires. `tests/faults/test_state_after_faults.py` has the expected failure.
