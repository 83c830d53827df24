# `--from-archive` refused three log servers of which one was draining

Found by an independent test of the operator's tools, by a model.

## How it showed

All disks were lost during a drain. The command waited for a third log server, and `node undrain` for a controller, which waits for the recovery.

## Cause

A successor was never placed on a draining server.

## Fix

It is, if too few others exist. The controller continues the drain when it can.

## Tests

`test_draining_log_server_takes_a_successor_if_no_other_can` in `tests/faults/test_recovery_outcomes.py`.

## Cost

None.
