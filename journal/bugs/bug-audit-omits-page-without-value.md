# `audit` passed for a page that every read refused

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

The log had records for a page that did not exist, all within one window. Reads failed with `corruption`, and `audit` printed `0 are unreadable` and exited with 0.

## Cause

If the auditor's own replay had no value for a key, the comparison returned before it had looked at the store's.

## Fix

A key that the store cannot read counts as unreadable whether or not the replay has a value, except within a base backup.

## Tests

`test_audit_counts_a_page_that_its_own_replay_lacks_too` in `tests/faults/test_checks_of_unreadable_data.py`.

## Cost

None.
