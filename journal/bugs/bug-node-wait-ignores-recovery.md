# `node wait` returned while a log replica was still recovering

Found by an independent test of the log's leads, by a model. Fixed.

## How it showed

A follower restarted behind a slow link. `node wait` returned after 3 s. The runbook's next step, the restart or replacement of another
server, then stopped the log; for good, if the follower's journal had been damaged.

## Cause

The controller checked the placement and 3 s of uptime, and assumed that replicas recover in that time.

## Fix

It also asks each worker of the server for its count of recovering logs, the same that `/health/ready` uses, and waits for 0. A
report by the leaders was rejected: an idle leader does not notice a follower's restart. The rebalancer had the same assumption; see
[the stalled election](bug-stalled-election-is-never-replaced.md).

## Tests

`test_node_wait_lasts_until_the_replica_has_caught_up` in `tests/faults/test_log_elections.py`.

## Cost

`node wait` now times out while one of the server's logs is stopped.
