# A full quota of leases prevents the start of a read replica

**Found by** an independent test of upgrades and the operator's tools, by a model.

**Symptom.** With leases of 256 distinct LSNs, which a `read` token may take, `compute --read-only` exits with `the database has too many leases`.

**Cause.** `check_lease_limits` in `src/controller/retention_rules.cc` counts only the holder `command` separately. The short leases of `compute`,
`compute-replica` and `wal-serve` share the quota of the long ones.

**Proposed fix.** Count all short, renewed leases with those of commands.

**Siblings.** Not run: the replacement of a running replica, and the renewals of `compute` and `wal-serve` at a new LSN, which only log
`lease_failed`.

**Test.** `test_replica_starts_with_a_full_quota_of_leases` in `tests/compute/test_replica_start.py` is expected to fail.

**Open.** No fix has been attempted.
