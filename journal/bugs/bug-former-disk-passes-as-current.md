# A former disk passed as current after a detected rollback

Found by an independent test of the core, by a model. A missed sibling of [the detection of rollbacks](bug-rollback-shortens-log.md). Fixed.

## How it showed

A log server was killed in a burst, so its disk was three segments above etcd's copy of its end. It started on an old copy of the disk, which was detected, and caught up.
It then acknowledged 50 commits with one other server. That server's disk was lost, and the first started on its disk of the burst. The log served without the 50 commits, in 2 of 2 runs.

## Cause

After a rollback the journal continued just above etcd's copy. The former disk could be above that, so two histories shared segment numbers, and their ends were not comparable.

## Fix

A journal that starts with damage or a rollback continues 2^32 segments above the copy. No journal writes that many between two publications.
The condition had been that the journal's end is below the copy. That missed a rollback by whole segments, because the replay then raises the end to the copy.

Two rollbacks in turn, of which the first has not published its skip, can still share numbers. That is within the second that the copy may lag.

## Test

`RollbackTest.FormerDiskAboveTheCopyCountsAsRolledBack`. The tester's script, on real processes, now finds the log stopped.
