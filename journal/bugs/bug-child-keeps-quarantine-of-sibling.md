# A split's child kept the quarantine entries of its sibling

Found by an independent test of the quarantine, by a model. Fixed.

## How it showed

Release 0.1.0 had quarantined valid WAL, and the shard had split. After the upgrade, every `scrub` exited with 1 and the children did not
merge, until retention had passed the entries. No read was affected.

## Cause

A child inherits its parent's whole manifest. Its recheck cannot read the keys outside its range, and so kept their entries.

## Fix

The primary's recheck first removes the failed keys outside its range, true failures included, since the sibling has them too.
A filter at the load of the manifest would not reach the controller, which reads the stored manifest before a merge.

## Test and cost

`InheritanceTest.OnlyTheChildWithAFailedKeyKeepsItsEntry`. Such a child publishes a new manifest. Failed and lost ranges stay in both children.
