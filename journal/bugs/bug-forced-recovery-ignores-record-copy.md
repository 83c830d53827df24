# A forced recovery erases the only usable leases and retention window

**Found by** an independent test of commit 88e0784, by a model.

**Symptom.** etcd is intact. A database's backup predates a `set-retention`, and the copy of the record has a flipped bit. `metadata recover --force` passes its check of etcd,
and then fails with `has leases or a retention that are newer than its backup`. They must be given up.

**Cause.** `check_stored_backup` does not call `load_newer_record_copy`.

**Fix.** It calls that function, so a damaged copy that is newer than the backup leaves etcd unchanged.

**Test.** `tests/faults/test_forced_recovery_with_damaged_record_copy.py`.

**Cost.** Up to three more requests for each database.
