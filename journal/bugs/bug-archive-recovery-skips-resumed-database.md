# `--from-archive` skipped a former `NAME-lost-ID` that was back in use

Found on real processes by [an independent test of the operator's tools](../independent-test-of-operations-2.md), by a model.

## How it showed

The disks of `shop-lost-1` returned, and the operator gave it its name back and wrote to it. After the loss of its disks, `--from-archive` exited with 0, and recovered only the unused successor.

## Cause

A database counted as replaced for as long as a successor existed. The same set exempted it from the checks of gaps, from read-backs, from the archiving before a deletion, and from shared findings.

## Fix

A database is replaced only while it has its `-lost-ID` name, and it [takes no commits](bug-writer-commits-to-replaced-database.md) meanwhile. So one with new commits has every protection.
The rename needs a leader of its log, because the findings and releases of its relatives wait for that log from then on.

A flag in the record and the route would be independent of names, but would start only with version 8, and would be missing in the databases that 0.3.0 has replaced.

## Test and cost

`test_database_that_is_back_in_use_is_recovered` in `tests/faults/test_replaced_databases.py`. A `NAME-lost-ID` without a log cannot be renamed while a successor exists.
One that was renamed under 0.3.0 must be deleted, or get that suffix back.

## After 17 renames

Found on real processes by an independent test of this fix, by a model. A recovery recognizes such a database by the `-lost-ID` among its 16 former names.
Once that name had been evicted, any recovery added the suffix again, which refused all commits. A rename now evicts the next name instead.
The test is `test_database_stays_in_use_after_more_renames_than_its_record_keeps`.
