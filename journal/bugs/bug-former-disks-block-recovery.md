# Former log disks and an unrelated empty one block `metadata recover`

**Found by** an independent test of these fixes, by a model. It is a regression of [the fix for absent disks](bug-recovery-forgets-absent-disks.md).

**Symptom.** A log has lost two disks, and has one copy. Later etcd is lost, and a log server that never had this log starts with an empty disk, for which the runbook needs no option.
The recovery of all databases fails with `the members of its log are unknown`, and advises `--abandon`, which drops the last copy. It used to finish with the warning `too few copies`.
That database was already outside the fault model.

**Cause.** `absent_disks` now has the two former disks too. `has_known_members` then requires that every absent disk is a voter of the remaining copy.

**Why it is open.** The recovery has the same inputs if the copy is outdated and the log has moved to that server's absent disk, which would erase it on its return.
The runbook has steps that keep the copy. Accepting `--lost` for a running server's former disk would be shorter, but would mark its present disk as lost if its report is late.

**Test.** `tests/faults/test_recovery_with_unrelated_empty_disk.py`.
