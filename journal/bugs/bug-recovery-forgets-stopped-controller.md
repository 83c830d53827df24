# After a recovery, `version activate` misses a stopped old controller

Found by an independent test of upgrades and operations, by a model. **Open.**

**Symptom.** etcd was recovered while the standby controller was down. The other nodes got the next program, and the activation succeeded instead of naming
that controller.

**Cause.** `load_nodes` in `src/controller/version_activation.cc` knows controllers only by their registrations, which a recovery does not restore.

**Proposed fix.** Keep the names and versions of the controllers in the cluster's backup.

**Test.** `test_stopped_controller_is_known_after_a_recovery` in `tests/faults/test_controller_versions_after_recovery.py`, an expected failure. It reads the
result of `load_nodes` through `node list`, and so needs no second program.
