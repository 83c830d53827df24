# Several lost disks of one log server blocked `metadata recover`

Found by the cluster simulator, in seed 102,692 of commit 327b710. [Remembering former disks](bug-recovery-forgets-absent-disks.md) caused it.

## How it showed

One log server lost its disk several times while a new log was moving to it, and etcd was then wiped. The recovery of all databases was refused, with the advice to abandon that one.

## Cause

A log with too few copies blocks a recovery if two disks are absent, since it may have moved to them. That count assumed one absent disk for each server.

## Fix

The absent disks must be those of two servers. One server holds at most one voter, so a present disk then has every committed entry.

## Test

`KnownMembersTest.AbsentDisksOfOneServerCannotHideALog`.

## Cost

None.
