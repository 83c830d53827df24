# ALTER SYSTEM ends the inheritance of logged settings

**Found by** an independent test of the compute, by a model.

**Symptom.** After `ALTER SYSTEM`, a compute needs its predecessor's options again: otherwise it turns `track_commit_timestamp` off, or cannot start with prepared transactions.

**Cause.** The saved `postgresql.auto.conf` replaces that of the restore, which has the logged settings. Appending those would undo `ALTER SYSTEM RESET`.

**Test.** `tests/compute/test_saved_files.py`.
