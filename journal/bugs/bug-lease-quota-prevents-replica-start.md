# A full quota of leases prevents the start of a read replica

**Found by** an independent test of upgrades and the operator's tools, by a model.

**Symptom.** With leases of 256 distinct LSNs, which a `read` token may take, `compute --read-only` exits with `the database has too many leases`.

**Cause.** `check_lease_limits` in `src/controller/retention_rules.cc` counts only the holder `command` separately. The short leases of `compute`,
`compute-replica` and `wal-serve` share the quota of the long ones.

**Fix.** `command`, `compute`, `compute-replica` and `wal-serve` each have their own limit. At that limit, a lease of up to a minute is not refused:
it extends the holder's nearest lower lease, or else lowers the holder's lowest one. Both only keep more history.

**Rejected.** One further quota for all short leases. A moving holder has five leases at a time, so 52 clients of `wal serve` would fill it.

**Test.** `test_replica_starts_with_a_full_quota_of_leases` in `tests/compute/test_replica_start.py`, and `LeaseOfAProcessExtendsAnotherAtTheLimit`
in `src/controller/retention_test.cc`.

**Cost.** A database's record can have 768 more leases.
