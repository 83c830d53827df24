# After `--from-archive`, `scrub` passed a parent whose branch contradicted its page

Found on real processes by [an independent test of the operator's tools](../independent-test-of-operations-2.md), by a model.

## How it showed

Before the recovery, `scrub` of the parent listed the key. Afterwards it exited with 0, while the branch still refused the page.

## Cause

Only etcd records such a finding, and a shard reports it again only if its entry is marked as shared. The entries that a recovery makes from manifests lacked that mark.
If the archive has the original entry too, the order in which the shard gets them probably decides: the script failed 3 of 3 times for the tester, and 0 of 3 in a rerun without the fix.

## Fix

`append_findings` marks them as shared if the database has a relative. A descendant that has kept its log thus gets them too.

## What remains

If a branch's archive ends at its branch point, the successor has none of the contradicting log, and reports nothing to its parent.

## Test and cost

`test_scrub_of_a_successor_lists_the_finding_of_its_branch` in `tests/faults/test_findings_after_archive_recovery.py`. It removes the original entry, so that the order has no effect.
As after any shared finding, that `NAME-lost-ID` is unreadable until `database accept`.
