# Every node was ready while a log had stopped for good

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

Both followers started on empty directories, which stops a log. All nodes answered `/health/ready` with 200, and no alert of the
cluster fired.

## Cause

The check counted only replicas with the flag `recovering`. It had no notion of a log without a leader, and the remaining replica
had never restarted.

## Fix

A worker also counts each log whose appointed epoch has had no committed entry for 3 s, measured across appointments, and each
that it has failed to join for 3 s. Its `recovery` check then fails, and the alert for unready nodes fires. A new metric of the
controller would have left `/health/ready`, the gate of a rolling restart, wrong.

## Tests

`test_no_member_of_a_stopped_log_is_ready` in `tests/faults/test_log_elections.py`.

## Cost

A readiness check visits each log of the worker. One stopped log keeps its three servers unready until it resumes or is deleted.
