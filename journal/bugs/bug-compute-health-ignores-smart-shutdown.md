# A compute's health check passed during a smart shutdown

**Found by** [an independent test of the connectors](../independent-test-of-connectors-3.md), by a model, from a lead of an earlier test. Fixed.

**Symptom.** After `pg_ctl stop -m smart`, PostgreSQL refuses connections until its last session ends. `/health` answered 200 throughout, and the metric `ready` stayed 1.

**Cause.** `Instance::supervise_process` read the status in `postmaster.pid` only until the server was first ready.

**Fix.** It reads the file again when its modification time changes. A read at every poll was rejected, and not built: a stalled or damaged cache disk would then end an idle server.

**Test.** `test_health_check_fails_during_a_smart_shutdown` in `tests/compute/test_store_faults.py`.
