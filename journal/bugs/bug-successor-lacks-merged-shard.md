# `--from-archive` returned a branch without its inherited pages

Found on real processes by [an independent test of the operator's tools](../independent-test-of-operations-2.md), by a model.

## How it showed

Two shards of a branch merged after a copy of the store, and one log disk survived. The recovery exited with 0, as did `scrub` and `verify`, but 2,559 of 4,654 pages were absent or zeros.
With that disk erased too, the same copy recovered every page.

## Cause

The plan took the journal's map, in which the merged shard has no pointer from the backup. `load_inherited_state` read the empty pointer as an empty manifest, and started at the branch point.

## Fix

A shard without a publication is never inherited. If the journal's map has one, the successor takes the map, the pointers and the retention LSN of the backup, because the log does not depend on the map.
That also covers a shard whose parents were pruned after the copy, and a database whose first entry is released. If the backup has such a shard too, the database is replayed from its first entry, or named as not recovered.

The test for a publication is the pointer's index. Its name would not do: a recovery gives a shard without layers a manifest to hold its quarantine.

## Test and cost

`test_successor_of_a_merged_branch_has_the_inherited_pages` in `tests/faults/test_recovery_after_merge.py`. The successor has the shards of the backup, so later splits and merges are undone.
