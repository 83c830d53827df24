# Recoveries from two copies of one store gave their databases the same IDs

Found on real processes by [a third independent test of the operator's tools](../independent-test-of-operations-3.md), by a model.

## How it showed

A recovery from one copy was given up, and repeated with another copy and empty disks. Both successors had the ID 1000000000001. An overlay of the first was mounted on the second,
and a table then had 10,002 rows of the second instead of its own 10,000. Running clients, tokens and the timeline of a compute know a database by its ID too.

## Cause

Neither copy knows the other's generation, and a generation numbered its databases from its base. Only the controller [skipped IDs](bug-reverted-cluster-repeats-ids.md).

## Fix

A generation starts its IDs at one of 2^22 random offsets. They are multiples of 5,040, so that the placement of successors stays reproducible.

## Test

`test_recoveries_from_two_copies_of_a_store_give_different_ids` in `tests/faults/test_successors.py`. Two tests that block the path of a successor's backup now turn the offset off by a hook.

## What remains

A database that is in both copies, and whose log survives, keeps its ID in both.
