# `node wait` ignored a timeout below 30 s

Found and reproduced by models. Fixed.

## How it showed

`node wait log-1 --timeout=4` fails after 30 s, both if log-1 is down and if the only controller is.

## Cause

The command passes `--timeout` as the `operation_timeout` of `call_controller`, which can only extend the client's retry
timeout of 30 s. The listing of servers before it does not get the option at all.

## Fix

Each of the two calls gets a client whose retry timeout ends with the command's. A timer around the command would lose the cause of the failure.

## Tests

`test_node_wait_fails_at_its_timeout` in `tests/admin/test_command_guards.py`.

## Cost

Each call gets at least 1 s, so that `--timeout=0` still asks once.
