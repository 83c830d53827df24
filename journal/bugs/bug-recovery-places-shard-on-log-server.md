# A recovery placed a shard on a log server

Found by an independent test of the operator's tools, by a model.

## How it showed

A shard server was drained and removed, a log server took its name, and etcd was lost before the database's next backup. After the
recovery, reads failed with `lacks the role`. Nothing failed over, since that server was up.

## Cause

The recovery took each shard's worker from the backup. That was safe until [a removed name could change its role](bug-removed-name-keeps-its-role.md).

## Fix

A shard whose server now has another role starts on the first shard server, like one without a backup. Log members were not
affected, because they are compared by disk UUID.

## Tests

`test_recovery_places_no_shard_on_a_name_that_a_log_server_has_taken` in `tests/faults/test_recovery_with_damage.py`.

## Cost

None.
