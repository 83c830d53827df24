# A later pass overwrites the error of a scrub

Found by an independent test of the controller's scrub, by a model.

## How it shows

After `metadata recover` of a cluster with several databases, a read of a layer fails temporarily during a pass.

- `pagestore scrub` exits with status 0, no error and `verified_bytes` of another pass. Before the controller's scrub existed, it exited with 1.
- The controller counts its own failed pass as complete and releases the log. A repair that the recovery has undone is then lost.

## Cause

`ScrubReport::error` describes only the last finished pass (`Scrubber::run_pass`), and requesters poll once a second. The controller queues the
passes of four databases at a time, so a short one replaces the error before the poll. `scrub_replicas` records the shard in
`scrub_pass_numbers_` even if its scrub has failed, so `ListSkippedDatabasesRequest` does not reveal it either.

## Fix

A worker keeps the result of the last pass over all databases, and of each later pass by its database. A poll gets the result for the database that it names.
That costs about 100 bytes for each database with a pass of its own, until the next pass over all.

## Test

`ScrubberTest.PassOfAnotherDatabaseReplacesNoResult`, and
`test_scrub_command_reports_skipped_data` and `test_controller_repeats_a_pass_that_has_skipped_data` in `tests/faults/test_recovery_scrub.py`.
