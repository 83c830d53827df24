# One node that refused the credentials failed a Python call

Found by an independent test of the clients and connectors, by a model. Fixed.

## How it showed

The first seed, a standby controller, had missed the new key of a rotation. `open_database` raised `UNAUTHENTICATED`, while C++
with the same seeds and token succeeded.

## Cause

The client took that code for a property of the request, although each node has its own key and certificate files.

## Fix

The client asks the next seed or replica, and a route refresh skips the seed. As in C++, the error is final only if every
server that is up gives it. Treating it as transient would have made a wrong token take 30 s to report.

## Tests

`test_python_client_skips_seed_that_refuses_its_credentials` in `tests/clients/test_client_contracts.py`.

## Cost

A wrong token is shown to each seed before the call fails.
