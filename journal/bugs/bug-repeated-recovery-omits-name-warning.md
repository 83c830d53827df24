# A repeated recovery omits the warning that a database has lost its name

Found by rerunning the case of [an earlier bug](bug-killed-recovery-loses-warnings.md) on the final code, in 7 of 7 runs. **Open;** no fix was attempted.

**Symptom.** A recovery names a database `recovered-N`, and warns that a newer one has its name. The next recovery reports the same name without that warning.

**Cause.** This is a regression of [the fix that stores that name in the backup](bug-abandoned-database-takes-name.md), so the next run no longer sees two equal names.
That fix stays, because without it the name can serve an abandoned database. The backup would have to keep the lost name too.

**Test.** `test_repeated_recovery_repeats_the_warning_of_a_lost_name` in `tests/faults/test_abandoned_name.py` is an expected failure.
