# `pg_receivewal` got no WAL from a branch that starts within a segment

Found by an independent test of the connectors, by a model. Fixed if the token can read the parent.

## How it showed

On a branch that continued a source with `wal follow`, the stream failed with `the log starts at first_lsn=0/3016B78, after lsn=0/3000000`.

## Cause

Clients start at the first byte of a segment, and the log of a branch at its branch point.

## Fix

The stream reads the WAL before the branch point from the ancestors' logs. Pages without records in its place were rejected, because `pg_receivewal` would overwrite the real start of a `.partial` file with them.

A route has the parent's ID, but opening a database needs its name. The first version asked for the parent's activity, which only nodes may do. It now searches the list of databases.

## Tests

`test_received_segment_of_a_branch_starts_with_the_wal_of_its_ancestors` in `tests/compute/test_timelines.py`.

## Cost

The token needs `read` and `monitor` for all databases, and the parent's log must still have that WAL. Otherwise the client gets an error with that cause until the branch has reached its next segment.
The same holds for an import of a standby's backup, whose log also starts within a segment.

## The stream waited for the log of a lost parent

Found by an independent test of this fix, by a model. Fixed.

A `pg_receivewal` that connected between `metadata recover --from-archive` and the first compute got neither WAL nor an error, where 0.3.0 had sent an error.
The parent of a recovered database is `NAME-lost-ID`, which has no log, and the stream retried it without a deadline.

A parent with that name is now an error at once. Any other ancestor, such as a renamed lost one, is retried for 10 s.

Test: `test_wal_of_a_lost_parent_is_an_error`. It does not cover the deadline.
