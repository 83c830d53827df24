# A mount succeeded without a lease

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

With 256 leases on the database, or with the controller down, `mount` printed "Mounted", took commits and exited with status 0. Once
the LSN had left the window, the overlay failed with "LSN too old".

## Cause

The mount used the reader of `restore`, which waits 1 s for its lease and then reads anyway. That is right for a restore, which either
finishes or reports an error, and which must work without etcd. An overlay depends on its LSN after the command has ended. The limit
was also reported as `kOverloaded`, which the client retries silently for 30 s.

## Fix

The command mounts only after the controller has acknowledged the lease. It asks after the creation of the overlay, which blocks the
event loop and could outlast a short lease. The limit is now `kConflict`, so the refusal is immediate. A warning was rejected: scripts
wait for the line "Mounted".

## Tests

`test_mount_is_refused_at_the_limit_of_leases` and `test_mount_is_refused_without_controller` in `tests/mount/test_leases.py`.

## Cost

A mount cannot start without a controller and etcd, nor without the object store unless `--lease-duration` is at most an hour. Running
mounts are not affected.
