# `node wait` ignores a timeout below 30 s

Found and reproduced by models. Open.

## How it shows

`node wait log-1 --timeout=4` fails after 30 s, both if log-1 is down and if the only controller is.

## Cause

The command passes `--timeout` as the `operation_timeout` of `call_controller`, which can only extend the client's retry
timeout of 30 s. The listing of servers before it does not get the option at all.

## Fix

None was attempted.

## Tests

`test_node_wait_fails_at_its_timeout` in `tests/admin/test_command_guards.py` is expected to fail.
