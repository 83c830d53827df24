# A short retention window left `--from-archive` no LSN to recover

Found on real processes by [a third independent test of the operator's tools](../independent-test-of-operations-3.md), by a model. It had been suspected by reading.

## How it showed

A database with a window of 5 or 10 s and a slow log lost all its disks. The command exited with 1 and `its layers and its archive share no readable LSN`, so the whole database was lost,
although its layers were intact. The manual promises the loss of the unarchived commits only. `set-retention` to a short window has the same effect.

## Cause

A successor's log continues from the cursor of an archived entry, which must be at or above the retention LSN. A slow log is archived after 5 minutes, and retention did not wait for that.

## Fix

Before the retention LSN advances, the controller lists the end of the archive. If that is below the new LSN, a member of the log uploads the rest: the leader, or a follower if the leader cannot.
Otherwise retention stays, and the round logs `retention_failed`. This starts with version 8, because a log server of 0.3.0 takes such a request for damage of the archive.

| Other option | Objection |
|---|---|
| Wait for the ordinary archiving | Every window would be at least 5 minutes |
| Store a cursor with each retention sample | Changes the record of every database, for a case that the default window never has |

## Test

`test_short_retention_window_leaves_a_recoverable_lsn` in `tests/faults/test_successors.py`.

## Cost

A listing whenever retention passes the archive's end that the controller knows. With a window below 5 minutes, a slow log gets one archive object for each advance of retention, and the leader can archive those entries again.
