# A replaced controller that resumed stopped all failovers

Found by an independent test of the operator's tools, by a model.

## How it showed

A paused controller was replaced under its name, and then resumed. The two took the term from each other 41 times in 32 s, so
the failure detector never reached its delay.

## Cause

A controller took the term at once from a holder of its own name, which it assumed to be its dead predecessor.

## Fix

It does so only if the holder's incarnation is not later than its own. Otherwise it is an ordinary standby. Exiting would be
worse: a service manager restarts the process, which then has the latest incarnation and displaces its replacement.

## Tests

`tests/faults/test_node_replacement.py`.

## Cost

None.
