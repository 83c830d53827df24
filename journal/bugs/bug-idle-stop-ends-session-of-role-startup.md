# An idle stop ended the sessions of a role named `startup`

Found by [an independent test](../independent-test-of-compute-failover.md) on real processes, by a model. Fixed.

## How it showed

A compute with `--idle-timeout` stopped although the role `startup` had an open, direct connection. The relay counts its own connections, so those were not affected.

## Cause

The mount classifies processes by their titles. A session's title starts with its role, so `postgres: startup shop [local]` passed for the startup process, which counts as no activity.
By the code, such a session also did not wait for the slot of `hot_standby_feedback` on a new server.

## Fix

A title with a client's host is not that of the startup process.

## Tests

`test_session_of_the_role_startup_prevents_the_stop` in `tests/compute/test_idle_guards.py`, and `ProcessTitleTest.UserNameDoesNotMakeAStartupProcess`.
