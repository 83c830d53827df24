# `wal follow` ignored its startup timeout and signals while the cluster was unavailable

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

With a paused controller, `--startup-timeout 300` failed after 30 s, and SIGTERM killed the process. With paused log servers,
`--startup-timeout 1` took 30 s.

## Cause

The database was opened before the signal handlers and the deadline, and each call had its own timeout.

## Fix

The follower opens the database within its retry loop, and cancels these calls at a signal or the deadline. An attempt gets
at least 5 s, so that `--startup-timeout 0` still means one attempt.

## Tests

`tests/oracle/test_follower_faults.py`: `test_follow_obeys_its_startup_timeout_while_the_log_is_unavailable` and
`test_follow_waits_for_the_controller_until_a_signal`.

## Cost

None.
