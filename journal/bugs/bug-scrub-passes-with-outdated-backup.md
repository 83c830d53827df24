# `scrub` passed although it could not replace an outdated backup

Found by an independent test of suspected bugs, by a model.

## How it showed

The backup was an older one, and its directory refused writes. `scrub` exited with 0, and a later recovery undid a rename.

## Cause

`replace_outdated_backup` only logged its error.

## Fix

It returns the error, so the scrub fails with it.

## Tests

`test_scrub_fails_if_it_cannot_replace_an_outdated_backup` in `tests/faults/test_recovery_outcomes.py`.

## Cost

A scrub fails while a due backup cannot be stored.
