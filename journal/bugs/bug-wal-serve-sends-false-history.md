# `wal serve` gave a standby a history file without ancestors

Found by an independent test of the connectors, by a model. Fixed.

## How it showed

A standby streamed from `wal serve` of a followed database, whose source failed over. It stored `00000002.history` without timeline 1, never fetched it again, and did not accept connections after its next restart.

## Cause

`TIMELINE_HISTORY` was answered with a comment.

## Fix

Each log entry has the timeline at its start, so a binary search finds the switches of the retained log, and the file lists them. No format changes, and the logs of earlier releases work too.

The switch to the log's first timeline is unknown, if it precedes the import or has been released. Refusing that file to all clients would stop `pg_receivewal`, which needs one for the timeline that it streams.
So only a standby is refused, which is the client that has not asked for `wal_segment_size`. A standby on that timeline has the file from its base backup, and a replica from its compute.
The [timeline of a branch](bug-branch-keeps-parent-timeline.md) is exempt: a standby requests each timeline after its own in turn, and fails at the first unused one.

Storing the history in the log's state would keep released switches, but not those before the import, and would change the journal's format.

## Tests

`test_history_is_true_or_refused_to_a_standby` in `tests/compute/test_timelines.py`.

## Cost

One binary search of the log for each switch. A standby from `pg_basebackup --wal-method=none` needs a copy of the history file if the source's last switch is not in the retained log.
