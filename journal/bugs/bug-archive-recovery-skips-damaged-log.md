# `--from-archive` left a log with a lost and a damaged disk stopped

Found by an independent test of backup and recovery, by a model.

## How it showed

One log disk was lost, and another lacked a segment file. The command exited with 0 and no warning, and the database served nothing.

## Cause

An election counts an incomplete replica as a lost disk. The log servers reported it like an intact one.

## Fix

The report has the flag, and `can_elect_leader` applies the election's rule: for the warning, for the choice of the logs to replace, and before a pointer copy is removed.
`has_enough_copies` still counts disks where the question is whether a log exists or who its members are. With the new rule there, a database without a backup could have passed as the rest of a deletion.

## Tests

`test_incomplete_replica_counts_as_a_lost_disk` in `tests/faults/test_recovery_outcomes.py`.

## Cost

Version 8 of `PSIV`. Until that version is active, the flag is not reported.
