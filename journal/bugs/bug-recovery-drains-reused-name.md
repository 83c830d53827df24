# A new server with a removed name was draining after a recovery

Found by an independent test of the operator's tools, by a model.

## How it showed

A server was removed. Another with its name and an empty directory first started during `metadata recover`. `node wait` reported it
as ready, but it was draining, so it could get no replica until `node undrain`.

## Cause

A removed server's record is both lost and draining. `ServerRegistry::adopt_registrations` clears both flags for a new disk, but the
recovery's `merge_servers` cleared only `is_lost`.

## Fix

It now clears both, by the same rule. That has no cost.

## Test

`tests/faults/test_removed_name_in_recovery.py`.
