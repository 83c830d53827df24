# A branch of a recovered database waited for the lost log

Found on real processes by [a third independent test of the operator's tools](../independent-test-of-operations-3.md), by a model.

## How it showed

After `--from-archive`, `database branch` at an LSN below the successor's branch point failed after 120 s with `timeout`. Each attempt held the lock of the family.

## Cause

Only an ancestor's log has the record boundary. That of `NAME-lost-ID` has no leader, which counts as a transient error.

## Fix

A replaced ancestor whose log does not answer within a second is skipped like a deleted one. The command then fails with `LSN too old`, and names `restore`.

## Test

`test_branch_does_not_wait_for_the_log_of_a_replaced_ancestor` in `tests/faults/test_successors.py`.
