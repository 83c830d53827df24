# `COMMIT PREPARED` stops a standby after the primary has enabled `track_commit_timestamp`

**Found by** an independent test of [the first fix](bug-prepared-commit-panics-after-tracking-starts.md), by a model.

**Symptom.** Two prepared transactions have IDs on different pages of `pg_commit_ts`. The compute restarts with the tracking on, and commits them with
a restartpoint in between. A stock standby fails with `could not access status of transaction` and `read too few bytes`, again at each start. A read
replica fails once, and is right after its replacement. The standby of a stock primary passes.

**Cause.** `list_prepared_timestamp_segments` in `src/postgres/state/slru_segments.cc` gives zeroed segments only to the primary's files, and nothing
is logged. The skipped IDs put the next ID into another segment, so a standby creates the old segment only up to the first page that it writes.
Recovery tolerates a missing file, but not a short one.

**Fix.** If the log has the tracking off, each start appends `COMMIT_TS_ZEROPAGE` for the pages of the prepared transactions and their
subtransactions (`append_timestamp_pages` in `src/compute/skipped_transactions.cc`). A standby writes such a page whatever its setting. It deletes the
files only at a change from on to off, after which the next start appends the records again.

**Siblings.** [Restores](bug-prepared-commit-panics-restore.md).

**Test.** `test_standby_replays_prepared_commits_from_before_the_tracking` in `tests/compute/test_prepared_commits_on_copies.py`.

**Cost.** One record for each such page at a start, and one more read of the prepared transactions.
