# With nodes of 0.3.0, a recovered database is not a copy

Found by an independent test of [the fix for subscriptions](bug-branch-consumes-parent-subscription.md), by a model. Fixed.

## How it shows

An upgraded compute starts on a database that has been recovered from its whole archive, while the nodes run 0.3.0. It keeps the lost database's timeline, and runs its subscriptions, as a compute of 0.3.0 does.

## Cause

Only an upgraded node sets `branch_lsn = 1` in the route of such a database. The route from 0.3.0 is that of any database that was created after a recovery.

## Rejected fix

The generation of the ID shows only that a recovery has preceded the database. Treating all of those as copies would stop the subscriptions of new databases, and break their standbys.
The first compute that starts after the upgrade of the nodes is a copy's.

## Fix

Such a compute is refused before it fences a writer. Until version 8 is active, the primary of a database of a later generation whose route shows no origin asks the controller with `GetOriginRequest`.
It starts only if the answer is that the database is not recovered. A node of 0.3.0 refuses that request.

## Test

`test_compute_refuses_the_route_of_an_earlier_release` in `tests/compatibility/test_recovered_route.py`, in which a hook gives the route of 0.3.0.

## Cost

With nodes of 0.3.0, an upgraded compute also refuses a database that was only created after a `metadata recover`. Until the activation, its start needs a controller.
