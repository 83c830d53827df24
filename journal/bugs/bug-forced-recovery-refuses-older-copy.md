# A forced recovery refuses an older copy of the store

**Found by** an independent test of the [check of a forced recovery](bug-forced-recovery-erases-only-metadata.md), by a model. It is a regression.

**Symptom.** The store is replaced by a copy from the same controller term, which lacks a newer database. The nodes exit and advise `metadata recover --force`.
That fails with `etcd is left unchanged`, and advises a scrub, which needs running nodes, or an empty etcd.

**Cause.** `is_current_store` compares the identity and the first cluster backup of the term. The nodes also compare the markers of `metadata/store_marker.h`.

**Fix.** The check compares the markers too. Three related gaps are closed:

- The refusal advised a scrub, which took any readable backup for good. It now stores a backup again that is not the one that the controller stored last.
  It reports no finding for that, because a concurrent backup looks the same.
- On a running cluster, the check could compare a new backup with an earlier listing of the layers. It now accepts a readable backup that was stored during the check. No test forces this race.
- The refusal names `--abandon`, which needs no running node.

**Test.** `tests/faults/test_forced_recovery_gaps.py`. The control restarts the controller after the copy.

**Cost.** A few more requests. With a store that lacks the markers, the databases' backups were checked only after etcd was erased, which was [a regression](bug-forced-recovery-skips-check-without-markers.md).
