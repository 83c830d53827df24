# `COMMIT PREPARED` crashed the server after a restart that turned `track_commit_timestamp` on

**Found by** an independent test of the compute, by a model.

**Symptom.** `PANIC: could not access status of transaction`, at each attempt.

**Cause.** A start moves the next transaction ID to a multiple of 32,768, and PostgreSQL creates only that ID's page of `pg_commit_ts`.

**Fix.** A restore writes a zeroed segment for each ID of a prepared transaction or its subtransactions that no other segment has. It does so whatever the setting, which is not known
before the server starts; PostgreSQL deletes the files if it is off. The segment is whole, because recovery tolerates a missing file but not a short one.

**Test.** The second test in `tests/compute/test_commit_timestamps.py`, also after a further restart.

**Cost.** 256 KiB for each such segment.
