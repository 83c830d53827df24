# `--from-archive` gave no warning if the store lacked the end of an archive

Found on real processes by [an independent test of the operator's tools](../independent-test-of-operations-2.md), by a model.

## How it showed

A copy of the store had a backup and its layers, but not the last archive objects. The database ended before them with an empty `warning`, although the manual promises one that names the entry.

## Cause

Only a later archive object showed a gap. Nothing compared the archive's end with the pointers.

## Fix

If a pointer is above the successor's LSN, `warning` names the missing entry and that LSN, and the manual keeps `NAME-lost-ID` until the copy is known to be complete.

## Why it neither recovers those commits nor refuses

A log continues from a WAL cursor, which only an entry has. Layers hold pieces of pages, and each shard's end at another position.
The same state follows from the documented loss of unarchived commits, whenever a shard has published before the archive, and no stored fact tells the two apart. A refusal would thus refuse the ordinary recovery.
A copy that lacks the later layers too looks like an earlier copy.

A second reader, a model, found that this holds for a database's own objects, with two exceptions that the recovery does not use. The record of a later branch has a cursor too.
A surviving journal has entries, and its trim shows that the missing ones were archived.

## Test

`test_archive_that_ends_below_the_layers_is_reported` in `tests/faults/test_replaced_databases.py`.
