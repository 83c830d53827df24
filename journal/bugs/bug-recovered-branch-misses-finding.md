# After `--from-archive`, a branch served a page that its parent had quarantined

Found by an independent test of suspected bugs, by a model.

## How it showed

A parent and its branch were recovered. Evidence in the new parent contradicted a version below the branch point, and the new branch kept serving it.

## Cause

A successor was a relative of the lost database only as far as it inherited layers: up to its backup, or not at all after a replay. But it has the same versions up to the end of the archive.

## Fix

The lost database is its last ancestor up to that end, and its log counts those versions as shared. The start of its own log, which repair and `verify` need, now comes from the branch point alone.

## Tests

`tests/faults/test_findings_after_archive_recovery.py`.

## Cost

None. Successors that release 0.3.0 has created keep their records.
