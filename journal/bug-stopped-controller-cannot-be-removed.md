# A decommissioned controller kept the status page degraded

Found by an independent test of the operator's tools, by a model.

## How it showed

After the runbook's "stop it", `/v1/cluster` listed the controller as down for good, and `node remove` answered `not found`.

## Cause

The list comes from the registrations in etcd, and nothing removed that of a controller.

## Fix

`node remove` deletes the registration of a controller that does not answer. If a removed server had the name before, its registration
is put back, so that incarnations of servers keep rising. Expiring registrations was rejected, as it would hide a failed standby.

## Tests

`tests/admin/test_controller_removal.py`.

## Open

A controller that was only paused or cut off during its removal works, but stays unlisted until its restart, as a review by a model showed.
Requiring a refused connection would keep a controller whose host is gone from being removed.
A fix, not tried: a controller polls its registration, and restores it with a conditional write if it is missing or belongs to a removed
server. It must leave the registration of a later process with the same name.
