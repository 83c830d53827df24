# Commit timestamps and origins became NULL after a clean restart

**Found by** an independent test of the compute, by a model.

**Symptom.** Rows of a session with `pg_replication_origin_session_setup`, but without `pg_replication_origin_xact_setup`, had no commit timestamp on the next compute.

**Cause.** Such a commit record has `origin_timestamp = 0`. The primary stores the commit time, and the decoder stored the 0, as stock redo does.

**Fix.** The decoder uses the commit time in that case, once version 8 is active.

**Failed attempt.** The rule first applied at once. An independent test of the fix, by a model, showed that `verify` then reported corruption after an upgrade, and after a rollback.
`verify` now accepts the time 0 in an entry with an origin.

**Test.** The first test in `tests/compute/test_commit_timestamps.py`, for a plain and a prepared transaction; `tests/compatibility/test_origin_commit.py`.

**Cost.** `pg_commit_ts` equals the primary's there, not stock recovery's. Commits that were routed before the activation keep the 0, unless a shard replays them again.
