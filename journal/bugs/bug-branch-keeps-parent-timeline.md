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
