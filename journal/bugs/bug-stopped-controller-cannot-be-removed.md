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

## A controller that was only paused

A controller that was paused or cut off during its removal stayed unlisted until its restart, as a review by a model showed. Servers find the
active controller through its registration, so they could not have found this one after a takeover. Requiring a refused connection would keep
a controller whose host is gone from being removed.

A controller now polls its registration, and restores it with a conditional write if it is missing or that of a removed server. It leaves that of a
later process with the same name, and writes nothing during a recovery. My first version read its own record back from etcd, which a pause
directly after the start would have prevented.

## Cost

Two reads of etcd a second for each controller.
