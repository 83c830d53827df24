# `--from-archive` gave no warning for an import without its WAL

Suspected by [an independent test of the operator's tools](../independent-test-of-operations-2.md), and shown on real processes by a test of its fixes, both by a model.

## How it showed

The archive had a base backup, but not the WAL up to its consistency point. The successor stayed `pending` and served no read, and its `warning` was empty.

## Cause

The recovery checked only that the import's own entries were complete.

## Fix

`warning` names the missing WAL. The successor is kept, because `wal append` or `wal follow` can complete it.

## Test

`test_import_without_its_wal_is_reported_and_can_be_completed` in `tests/faults/test_archive_recovery.py`.
