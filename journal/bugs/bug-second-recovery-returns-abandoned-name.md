# A second recovery gave an abandoned database its name back

Fixed. Reproduced on real processes by [an independent test of the fixes](../independent-tests-of-fixes.md), by a model.

**Symptom.** The fixes for [an abandoned branch](bug-abandoned-database-takes-name.md) and [an abandoned successor](bug-abandoned-successor-returns.md) held for one recovery. The next one renamed the database in use to `recovered-1`,
and gave `db` to the abandoned branch. If `--from-archive` was killed and run again, it exited with 0, and `db` was a copy of the abandoned successor, without the later commits and without a warning.

**Cause.** Both fixes rank two backups with one name by their generations. The recovery that names the abandoned database `recovered-N` moved its backup to the new generation, but left the former name in it.
The controller did not replace that backup within 15 s; the database's log had no leader.

**Fix.** `store_recovered_backup` stores the name `recovered-N` in the same object as the raised epoch.

**Test.** `test_recovery_keeps_a_rename_to_a_freed_name` in `tests/faults/test_abandoned_name.py` recovers twice. The killed run was checked by a script, before and after the fix.

**Cost.** A later recovery no longer repeats the warning about the name.
