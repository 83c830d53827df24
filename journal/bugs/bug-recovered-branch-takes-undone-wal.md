# A recovered branch takes the WAL that it has undone

Fixed. Reproduced on real processes by [an independent test of the operator's tools](../independent-test-of-operations-4.md), by a model.

## How it shows

A database is replaced by its earlier branch, and the cluster is recovered with `--from-archive` before that branch has WAL of its own.
`wal append` then needs no `--database-id`, exits with 0, and appends the undone commits. Without the recovery it [is refused](bug-wal-follow-moves-to-renamed-branch.md).
`wal follow` and the `follower` service did the same in one run each.

## Cause

`check_branch_origin` accepts every recovered database, because that should get the WAL that it has lost. It does not ask whether the lost database was itself a branch at its branch point.
The successor's record also lacks the former names.

## Fix

The successor's ancestors show that the lost database ended at its branch point, also through several recoveries. The controller then reports it as a branch whose name may have been reused.

## Test

`test_renamed_branch_needs_its_id_for_the_first_append` in `tests/compute/test_recovered_source_guards.py`.

## Cost

Such a successor needs `--database-id` for its first append, even if it has never been renamed.
