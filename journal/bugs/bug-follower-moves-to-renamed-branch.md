# A running follower moved to the branch that had taken its database's name

Found by an independent test of recovery, by a model. Fixed.

## How it showed

A `DROP TABLE` was undone by a branch and two renames, and the old database was deleted. Within seconds the `follower` service appended the source's WAL to the branch, including the `DROP TABLE`.

## Cause

After a final error, the follower forgot the database's ID, and opened the name again. The branch's log is a prefix of the source's WAL, so the check of the history passed.
A restart of the service had the same effect without any deletion.

## Fix

A running follower remembers the ID and the end of its log. It follows another database of that name only if that is no branch, and does not end before that LSN.
The first version kept the ID for good. `test_restarted_follower_finds_a_later_database_of_its_name` then showed that a new import of the same source is meant to be followed.

A new process knows only the name, but the slot shows what has happened: it is beyond the end of a branch to which nothing has been appended. The follower refuses such a slot. Two cases look the same, and are exempt:

- A branch at the point where the source's timeline has left the log's, which the manual advises after a failover.
- A database from `metadata recover --from-archive`, which should get its lost WAL again. The route shows only that its ID is of a later generation than its parent's.
  So a branch whose parent is older than the last `metadata recover` has no such check, and neither has `--no-slot`.

## Tests

`tests/oracle/test_reused_database_name.py`.

## Cost

If a database is deleted and imported again from an older backup, its follower needs a changed table or a restart of the service.

## The refused follower advised dropping the slot

Found by an independent test of this fix, by a model. Fixed for the service.

After its refusal, a restarted service logged `slot_retained` with the remedy `pg_drop_replication_slot`. Once the operator had run that, the next retry created a new slot, and appended the undone `DROP TABLE`.

The slot was the only guard. The service now makes the first append to a branch only if its table has `database-id`, whatever the slot is. The two exemptions above remain.
Making the refusal final was rejected, because the next start of the service would append. `wal follow` omits the remedy after a conflict, and [later got a similar check](bug-wal-follow-moves-to-renamed-branch.md).

Test: `test_restarted_service_needs_the_id_of_a_branch`. Cost: a table that is meant to start following a branch needs `database-id`.
