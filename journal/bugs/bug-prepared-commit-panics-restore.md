# `COMMIT PREPARED` crashes a restore that has first run without `track_commit_timestamp`

**Found by** an independent test of [the first fix](bug-prepared-commit-panics-after-tracking-starts.md), by a model.

**Symptom.** A restore with a prepared transaction is started, stopped, and started with the tracking on. `COMMIT PREPARED` then causes `PANIC: could
not access status of transaction 32769`. Stock PostgreSQL commits after the same restarts.

**Cause.** The first start deletes the zeroed segments of `list_prepared_timestamp_segments` (`src/postgres/state/slru_segments.cc`), and the skipped
IDs have put the next ID into another segment. Stock PostgreSQL has this bug only after up to 26,208 further transactions.

**Partial fix.** A restore or mount that has a prepared transaction does not skip IDs if its last record is a shutdown checkpoint, whose next ID is exact.
It then behaves as that server would. The record's end is computed to the byte, because a commit of 40 bytes can follow it.

**Cost.** Such a restore does not continue at a multiple of 32,768.

**Options for the rest.** None has been built.

| Option | Why not |
|---|---|
| Files that survive the first start | Each start without the tracking unlinks every segment of `pg_commit_ts`, and the activation creates only the page of the next ID. So only the next ID can help |
| No skip of IDs in a restore | The store knows the next ID only to a page of `pg_xact`. The exact one needs the ID of every record in the control page, which is a change of format, or log that may be released. A restart of a compute in between has also skipped IDs in the log |
| `track_commit_timestamp = on` in a restore with prepared transactions | It changes a setting that the user has not chosen, and one start with it off brings the crash back |

**Tests.** In `tests/compute/test_prepared_commits_on_copies.py`: `test_restore_commits_a_prepared_transaction_after_a_start_without_the_tracking`, whose case of a running server is
expected to fail, and `test_restore_near_a_shutdown_checkpoint_reuses_no_transaction_id`. No test has a mount, which shares the code.

**Open** for a restore of a running server, and for a transaction that has been prepared before a compute's last start. Once the transaction's ID and the next one are in different segments, this is a bug of PostgreSQL.
