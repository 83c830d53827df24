# A Python append with an unknown outcome raised UNAVAILABLE

Found by an independent test of the clients, by a model. Fixed.

## How it showed

Both followers were paused for longer than `retry_seconds`. The append raised `UNAVAILABLE` and was stored afterwards. The
documented action, to try later, gave the same error for ever.

## Cause

The retry loop raises the last transient cause, and the writer keeps its first failure.

## Fix

The writer converts every transient cause to `TIMEOUT`, as C++ does, and quotes the cause. Its action is to open a new writer.
Letting the old writer continue would be safe only if the caller repeated exactly the same chunk.

## Tests

`test_python_append_with_unknown_outcome_is_a_timeout` in `tests/clients/test_client_contracts.py`.

## Cost

An append that reached no server also raises `TIMEOUT`.
