# Commit timestamps and origins became NULL after a clean restart

**Found by** an independent test of the compute, by a model.

**Symptom.** Rows of a session with `pg_replication_origin_session_setup`, but without `pg_replication_origin_xact_setup`, had no commit timestamp on the next compute.

**Cause.** Such a commit record has `origin_timestamp = 0`. The primary stores the commit time, and the decoder stored the 0, as stock redo does.

**Fix.** The decoder uses the commit time in that case.

**Test.** The first test in `tests/compute/test_commit_timestamps.py`, for a plain and a prepared transaction.

**Cost.** `pg_commit_ts` equals the primary's there, not stock recovery's. Commits that a server of release 0.3.0 or earlier has routed keep the 0, so `verify` can report their page.
