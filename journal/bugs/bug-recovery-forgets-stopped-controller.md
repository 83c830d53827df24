# After a recovery, `version activate` misses a stopped old controller

Found by an independent test of upgrades and operations, by a model. Fixed.

**Symptom.** etcd was recovered while the standby controller was down. The other nodes got the next program, and the activation succeeded instead of naming
that controller.

**Cause.** `load_nodes` in `src/controller/version_activation.cc` knows controllers only by their registrations, which a recovery does not restore.

**Fix.** Version 8 of the cluster's backup has the controllers' registrations, and a recovery restores each one whose node has not registered. They have no addresses,
which could belong to a running copy of the cluster. `node remove` accepts such a controller.

**Remaining.** Backups are stored in version 7 until version 8 is active, so the activation of version 8 itself can still miss a controller after a recovery.
That controller then refuses to start until it has the new program. That case ended with version 9, which always has version 8 active; `tests/compatibility/test_recovery_after_upgrade.py` checks it.

**Test.** `test_stopped_controller_is_known_after_a_recovery` in `tests/faults/test_controller_versions_after_recovery.py`. It reads the
result of `load_nodes` through `node list`, and so needs no second program.

**Cost.** One read of etcd for each backup of the cluster. A controller that does not return after a recovery needs `node remove` before the next activation.

## Commands returned before their backup

Found by an independent test of this fix, by a model. Fixed.

**Symptom.** etcd was lost directly after `node remove` of a controller, and the recovery brought that controller back, which blocks the next activation. That was a regression.
After a loss directly after `version activate 8`, a stopped controller was still forgotten.

**Cause.** A `node` command waits for a backup only if the digest of the servers' records has changed. An activation only scheduled the first backup in the new format.

**Fix.** The digest includes the active version and the number of removed controllers, and an activation waits too. The repetition of a removal succeeds within the term, because a client repeats it until the backup is stored.

**Tests.** `test_recovery_keeps_the_removal_of_a_controller` in the same file, and `test_activation_returns_after_a_backup_of_the_cluster` in `tests/upgrade/test_rolling_upgrade.py`.

**Cost.** Without the object store, `node remove` of a controller takes effect but fails, like that of a server.
