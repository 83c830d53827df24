# Moving a database in lost commits if the log was unavailable during the source's shutdown

Found by an independent test of the connectors, by a model. Fixed.

## How it showed

Two log servers were down for 45 s while the followed source shut down. Every documented step succeeded, and the compute had 1 of 101 rows.

## Cause

A clean shutdown waits only for a connected follower, and this one had closed its connection after an append's timeout. The compute checked only that no writer was connected.

## Fix

The first compute of a followed log requires that its last record is a shutdown checkpoint, unless it has `--replace-writer`. It checks before and after it opens its writer.
The control page shows that without the log's last entry, which can have been released: only a shutdown checkpoint is its own redo point.

The log's content does not show whether a follower has written it. One that ends within a source's WAL looks like that of a killed compute, of `--initdb`, or of an import for a test.
So a follower saves a mark among the log's compute files when it opens a writer, and the compute removes it before its first append. In the other order, a kill between the two would refuse the successor.
Branches and recovered databases do not inherit those files, and servers of release 0.3.0 store them.

Keeping the follower's connection open during an outage was rejected as the fix. It would not cover a follower that is stopped or reconnecting at the shutdown.

## Tests

`tests/compute/test_move_in.py`.

## Cost

A failover from a lost source needs `--replace-writer`.

Two cases are not detected. A log to which only a follower of 0.3.0 has appended has no mark. And a source can start again after a shutdown that the log has, and commit while no follower runs. The compute has no connection to the source.

## A mark that a compute of 0.3.0 had left refused its successor

Found by an independent test of this fix, by a model. Fixed.

After a rollback, a compute of 0.3.0 moved the database in, committed and was killed. An upgraded compute then refused to start, with `follows a source`.
That release removes the mark only when it saves a slot or a setting.

The mark now has the follower's writer epoch, and counts only until a later writer appends. `wal append` renews it with its own epoch, because its WAL can also end before the shutdown.
The log reports the epoch of the last writer only if that has appended, so the compute reads it before it opens its own, and an unknown epoch keeps the mark.

Tests: `src/client/follower_mark_test.cc`, and `test_partial_append_keeps_the_check_of_the_shutdown_checkpoint`. Only the tester's script runs the compute of 0.3.0.

Cost: two requests for each `wal append`, and one log entry for each writer that a follower opens. An append by a library, or by a program of 0.3.0, ends the check.
