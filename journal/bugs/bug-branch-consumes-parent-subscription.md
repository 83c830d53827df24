# A compute on a branch consumed its parent's subscription

Found by an independent test of the compute, by a model. Fixed.

## How it showed

While the parent's compute restarted, the branch's apply worker got the publisher's slot and confirmed 100 rows. The parent caught up without an error, and lacked them for good.

## Cause

`PrimaryRole` told the restore that every compute replaces its source, so the restore left subscriptions on.

## Fix

The compute of a branch, or of a database from `metadata recover --from-archive`, has `max_logical_replication_workers = 0` until `ALTER SYSTEM` or an option raises it.
The line is in both configuration files, and each start adds it to a saved `postgresql.auto.conf` that lacks the setting. An option of the command would have been simpler, but overrides `ALTER SYSTEM`.

A recovered database that has its whole archive has no branch record, so its route showed no origin. Two ways to mark it were rejected. A `parent_id` makes its shards treat
the first log entry as inherited, which changes repairs. A new field of the route changes every client, and is absent until `version activate`. The route has `branch_lsn = 1` instead, which is below all WAL.

## Tests

`tests/compute/test_settings_of_copies.py`, and `test_database_recovered_from_its_archive_is_a_copy` in `tests/compute/test_timelines.py`.

## Cost

A copy that replaces its original, or that creates subscriptions of its own, needs one setting and a restart.

## A restart undid the reset of an imported limit

Found by an independent test of this fix, by a model. Fixed.

If the imported `postgresql.auto.conf` had `max_logical_replication_workers = 0`, as a restore of 0.3.0 has, each start undid `ALTER SYSTEM RESET`, also on a root database.
The compute inferred a copy from that value. It now takes that from the route.

Test: `test_reset_of_an_imported_worker_limit_is_kept`.
