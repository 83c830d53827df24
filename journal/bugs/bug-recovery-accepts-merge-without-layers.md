# `metadata recover` accepted a merged shard without layers

Found on real processes by [an independent test of the operator's tools](../independent-test-of-operations-2.md), by a model.

## How it showed

The last entry of a log was a merge that followed a copy of the store. The recovery from that copy exited with 0, and the database acknowledged appends, but every read of the merged range failed for good.
With one more entry, the recovery refused the copy, and advised `--abandon`.

## Cause

No journal knows its last entry as committed, so the plan reopens the merge. The checks of the log skipped staged shards, and assumed that the backup has the pointer of a committed merge.

## Fix

A staged shard that the longest journal has activated is checked like an active one, for a release and for a gap. That covers rejoins too. A merged shard passes with a publication of its own.
Otherwise the recovery refuses before any change, and `--from-archive` continues the database [from the shards of its backup](bug-successor-lacks-merged-shard.md). It still refuses if the store has layers that the backup does not know,
because then only the backup is outdated, and the collector would delete them.

## Not done

The controller could build the merged shard again from its sealed parents, which would keep the unarchived commits. By reading, that covers only a log's last merge, and a parent with a quarantined key would leave the range without a shard. It was not tried.

## Test and cost

`test_merged_shard_without_layers_needs_the_archive` in `tests/faults/test_recovery_after_merge.py`. With `--from-archive`, such a database lacks the commits after the copy.
