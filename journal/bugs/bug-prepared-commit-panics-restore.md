# `COMMIT PREPARED` crashes a restore that has first run without `track_commit_timestamp`

**Found by** an independent test of [the first fix](bug-prepared-commit-panics-after-tracking-starts.md), by a model.

**Symptom.** A restore with a prepared transaction is started, stopped, and started with the tracking on. `COMMIT PREPARED` then causes `PANIC: could
not access status of transaction 32769`. Stock PostgreSQL commits after the same restarts.

**Cause.** The first start deletes the zeroed segments of `list_prepared_timestamp_segments` (`src/postgres/state/slru_segments.cc`), and the skipped
IDs have put the next ID into another segment. Stock PostgreSQL has this bug only after up to 26,208 further transactions.

**Proposed fix.** No cheap one is known, because stock PostgreSQL deletes the files. A smaller skip of IDs would narrow it.

**Siblings.** By the code, mounts.

**Test.** `test_restore_commits_a_prepared_transaction_after_a_start_without_the_tracking` in `tests/compute/test_prepared_commits_on_copies.py` is
expected to fail.

**Open.** No fix has been attempted.
