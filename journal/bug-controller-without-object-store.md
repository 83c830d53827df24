# An active controller that alone cannot reach the object store keeps its term

Found by an independent test of the core, by a model. Open.

## How it shows

`database lease --duration 86400` fails after 30 s, although the standby reaches the store. The error can be
`controller NAME is a standby`, which names the wrong node. Creations, deletions and retention wait too; appends and reads continue.
Stop the controller whose `/health/ready` reports the object store.

## Cause

`ActiveController::run` gives up the term only if no server answers. `ControllerCall::record_error` ranks an expired attempt equal to a
standby's refusal, and keeps the earlier seed's.

## Why it is open

A controller that resigns whenever it lacks the store would cause endless changes of term in a common outage, each of which delays
failovers. It has to learn first that a standby reaches the store, and no message carries that. No attempt was made.

## Test

`test_standby_replaces_controller_without_store` in `tests/faults/test_degraded_servers.py` is expected to fail.
