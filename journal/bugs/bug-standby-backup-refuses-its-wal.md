# A valid backup of a standby never took its WAL

**Found by** an independent test of the fixes of the source's history, by a model.

**Symptom.** The import succeeded, and `wal follow` ended with `its checkpoint differs from that in pg_control`, if the primary had made a
checkpoint since the standby's last restartpoint. [The check of that checkpoint](bug-diverged-copy-after-import.md) caused this; no release had it.

**Cause.** The comparison included the next transaction ID, which recovery overwrites in `pg_control` at every checkpoint that it replays.

**Fix.** That field is left out. The redo LSN, the time, the next OID and the next multixact ID remain.

**Test.** `tests/oracle/test_backup_of_busy_standby.py`.

**Cost.** None.
