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

One log entry for each followed database, and one request for each writer that a follower opens. A failover from a lost source needs `--replace-writer`.

Two cases are not detected. A log to which only a follower of 0.3.0 has appended has no mark. And a source can start again after a shutdown that the log has, and commit while no follower runs. The compute has no connection to the source.
