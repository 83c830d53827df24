# `wal follow` exited while a standby replayed a timeline switch from the archive

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

The follower exited 1 with `has already been removed`. A stock cascading standby retried, and a new follower succeeded.

## Cause

The standby restores the segment of the switch under the new timeline's name, while its WAL sender still reads the old one's.
Every missing file was a final error.

## Fix

For a standby, a missing file or invalid bytes are transient from the segment in which it was at the connection, which it
cannot have removed. Each retry connects anew, so WAL that is really gone still ends the follower. Retrying every missing
file would hide a lost slot.

## Tests

`tests/oracle/test_standby_sources.py`: `test_follow_retries_while_a_standby_replays_a_timeline_switch_from_the_archive`. The
outdated file has no test.

## Cost

Real damage in a standby's current segment gives warnings until the standby has left that segment, and only then exit status
1.
