# The log followed a timeline that a second recovery had abandoned

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

After two point-in-time recoveries, the second to an earlier target, `00000003.history` has `1 0/33263F0` and `2 0/3000090`.
`wal follow` appended the discarded WAL of timeline 1, and reported it as flushed, which released a synchronous commit that
it never stored. A new import of such a server could not be followed at all.

## Cause

The parser assumed ascending switch points, and the lookup took the oldest match. PostgreSQL copies the whole history of the
target timeline, also if recovery stops before that timeline starts, and takes the newest match.

## Fix

The parser ends each line at the lowest later switch point, and drops the timelines that become empty. Every user of a
history gets that.

This alone is not enough for a stream. A WAL sender ends an old timeline at the switch point of its own line, so it sends the
abandoned WAL to whoever asks for timeline 1. The receiver therefore cuts the stream at the real switch point. It also
requests the newest timeline of the segment in which it starts, as a stock standby does, since the older file may not exist.

## Tests

`tests/oracle/test_source_history.py`: the three tests of a second recovery.
`WalFilesTest.LaterSwitchPointEndsEveryEarlierLine` has a history with two abandoned timelines.

## Cost

None. A log that has already taken such WAL stops with `diverged history`, and needs a new import.
