# `COMMIT PREPARED` crashes a restore that has first run without `track_commit_timestamp`

**Found by** an independent test of [the first fix](bug-prepared-commit-panics-after-tracking-starts.md), by a model.

**Symptom.** A restore with a prepared transaction is started, stopped, and started with the tracking on. `COMMIT PREPARED` then causes `PANIC: could
not access status of transaction 32769`. Stock PostgreSQL commits after the same restarts.

**Cause.** The first start deletes the zeroed segments of `list_prepared_timestamp_segments` (`src/postgres/state/slru_segments.cc`), and the skipped
IDs have put the next ID into another segment. Stock PostgreSQL has this bug only after up to 26,208 further transactions.

**Options.** None has been built.

| Option | Why not |
|---|---|
| Files that survive the first start | Each start without the tracking unlinks every segment of `pg_commit_ts`, and the activation creates only the page of the next ID. So only the next ID can help |
| No skip of IDs in a restore | The store knows the next ID only to a page of `pg_xact`. The exact one needs the ID of every record in the control page, which is a change of format, or log that may be released. A restart of a compute in between has also skipped IDs in the log |
| `track_commit_timestamp = on` in a restore with prepared transactions | It changes a setting that the user has not chosen, and one start with it off brings the crash back |

**Siblings.** By the code, mounts.

**Test.** `test_restore_commits_a_prepared_transaction_after_a_start_without_the_tracking` in `tests/compute/test_prepared_commits_on_copies.py` is
expected to fail.

**Open.** Once the transaction's ID and the next one are in different segments, this is a bug of PostgreSQL.

A later review, by a model, considered a restore without the skip where the log ends with a shutdown checkpoint, whose next ID is exact. That would pass the test, but not cover a restore of a running server,
nor a transaction that has been prepared before a compute's last start. It was not built.
