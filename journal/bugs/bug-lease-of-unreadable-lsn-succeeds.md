# `database lease` succeeds for an LSN that is not readable

Fixed. A lead of [an earlier test](../independent-test-of-operations.md), reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

For an LSN below the base backup's consistency point, the command prints `stays readable`, although reads of it fail with `LSN too old`. By reading, that lease also stops retention.

## Cause

`add_lease` compares the LSN only with the retention LSN, which is 0/0 until the first window has passed. The leases of running commands can be below the consistency point, so a fix may have to spare them.

## Fix

Such a lease fails with the error of a read, unless a process holds it, which can need the WAL before that point.

## Test

`test_lease_below_the_consistency_point_is_refused` in `tests/admin/test_lease_of_unreadable_lsn.py`.
