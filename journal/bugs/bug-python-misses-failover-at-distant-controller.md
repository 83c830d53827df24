# The Python client missed a failover if the controller was distant

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

With a round trip of 0.3 s to the controller and a killed log leader nearby, every call ended with `UNAVAILABLE` and the
dead leader's address.

## Cause

The silence timeout starts at 0.25 s, and grew only after a slow attempt. The attempts were refused at once, and the route
refresh between them timed out unnoticed.

## Fix

The time of the refresh counts too. A longer first timeout would have slowed every failover from a paused server.

## Tests

`test_python_client_finds_new_leader_at_distant_controller` in `tests/clients/test_slow_links.py`.

## Cost

Within one call, later refreshes wait up to 2 s for a paused seed.
