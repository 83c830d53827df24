# No log server was ready while a `NAME-lost-ID` existed

Found on real processes by [a third independent test of the operator's tools](../independent-test-of-operations-3.md), by a model.

## How it showed

After `--from-archive`, `node wait` did not return for any log server, `/health/ready` answered 503, and SIGTERM took 18 s. So no rolling restart or replacement of a disk
could follow the manual until each `NAME-lost-ID` was deleted, which the manual can advise against.

## Cause

The controller and the log workers counted the replaced log like one that [has stopped](bug-stopped-log-is-not-reported.md) and needs an operator.

## Fix

Both omit a database with the suffix `-lost-ID`, which takes no commits. A drain of its log servers [still waits for its deletion](bug-replaced-database-blocks-drain.md), because a stopped log cannot move its surviving replica.

## Test

`test_log_servers_are_ready_beside_a_replaced_database` in `tests/faults/test_successors.py`.
