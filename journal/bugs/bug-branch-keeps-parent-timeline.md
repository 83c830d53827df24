# A branch kept its parent's timeline, so a WAL archive mixed two histories

Found by an independent test with failures that other projects have reported, by a model. Fixed.

## How it showed

A `DELETE` was undone by a branch and two renames. `pg_receivewal` continued in its directory without an error, and a recovery from that archive had an empty table instead of 4 rows.

## Cause

The replication protocol shows only the system identifier and the timeline, and a branch had both of its parent. So had a database from `metadata recover --from-archive`.

## Fix

The compute of such a database appends an `END_OF_RECOVERY` record to a timeline of its own, unless the log is on one. `wal serve` refuses every other timeline.

| Choice | Rejected alternative |
|---|---|
| The switch is the first record | The startup's shutdown checkpoint could switch too, but the aborts and the segment switch before it would reach the parent's clients on the old timeline |
| The timeline is the next number whose residue is that of the database's ID and the cluster's UUID. It needs no stored state, and the number shows whether the switch has happened | The next number, as in PostgreSQL, is the same for siblings, for restores of the parent and for the source's next promotion. A counter for each family needs a new record and version 8 |
| A client cannot follow the switch, and needs a new base backup | PostgreSQL finds the newest timeline by probing consecutive history files. A recovery from an archive that had followed the switch would end before it, without an error |

Two databases share a residue only if their IDs differ by a multiple of 1,048,573. IDs skip a random distance after a restart, so that has a probability of one in a million for such a pair.

## Tests

`tests/compute/test_timelines.py`.

## Cost

A branch that has had a compute of release 0.3.0 also switches, once, because it still shares its parent's timeline. Its standbys and archives then need a new base backup.
A nested branch can advance the timeline by up to 2^24, so at least 127 levels are possible, and far more if their IDs are consecutive.

## A failover kept the source's timeline

Found by an independent test of this fix, by a model. Fixed.

A source crashed ahead of its follower, `compute --replace-writer` started, and the source's `pg_receivewal` continued from `wal serve` without an error.
A recovery from that archive had the lost commit, and lacked the compute's. The fix above had covered only copies, but a failover forks the history too.

A compute with `--replace-writer` now switches if the log has the follower's mark. It removes the mark after the switch, so a successor repeats a switch that was not appended.
It switches also if the log ends with a shutdown checkpoint, because the source can have run again. The source's standbys and archives need a new base backup after a failover.
[A later fix](bug-root-database-shares-timeline.md) has extended this to every import.

Test: `test_failover_leaves_the_timeline_of_the_source`.

## The switch broke a logical slot of an upgraded branch

Found by the same test. Fixed.

Decoding failed with `out-of-sequence timeline ID 1 (after 7226368)` if the log lacked the first page of the slot's segment, as within a record of 20 MiB that 0.3.0 had stored.
The header that replaces such a page had the compute's timeline, and the later pages had the parent's. It now has the timeline of the log at that position.

The repository has no test, because only a compute of 0.3.0 creates a slot before the switch. The tester's script, which runs that release, fails without the fix and passes with it.
