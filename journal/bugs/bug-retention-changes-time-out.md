# `set-retention` and `release-lease` time out on a slow object store

**Found by** an independent test of the [fix for leases](bug-leases-time-out-on-slow-store.md), by a model. Release 0.2.0 passes.

**Symptom.** With 60 ms for each S3 request, both commands fail after 30 s while a short lease of the database is renewed every 2 s. With a renewal every 5 s, as by one restore, they succeed.

**Cause.** `save_retention_change` always calls `save_database`. Each renewal changes the record's digest, so the client's attempts of 2.5 s keep starting new backups.
Only `save_leases` accepts a stored backup that covers the change.

**Fix.** An attempt that arrives while an earlier one is still running accepts a stored backup that has its window and leases.
The first version accepted such a backup always. It was dropped: a `set-retention` with an unchanged value would no longer have stored the current pointers.

**Test.** `tests/faults/test_retention_change_with_slow_store.py`.

**Cost.** If a short lease is released during another such command, a recovery can bring it back until it expires, within an hour. Retention does not advance in that hour anyway.
