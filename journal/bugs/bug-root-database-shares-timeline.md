# Two histories can still share a timeline

Found by a review of [the timelines of branches](bug-branch-keeps-parent-timeline.md), by a model. Open, and not reproduced.

## How it shows

A standby or `pg_receivewal` that moves between two such histories gets no error, and mixes their WAL.

| Histories | Cause |
|---|---|
| The compute of an imported database, and its source or a branch that follows the source | A root database switches only at a failover of a log with the follower's mark. A log that only `wal append`, a library or a follower of 0.3.0 has written has none |
| Two relatives whose IDs differ by a multiple of 1,048,573, or two recoveries from copies of one object store | The timeline is derived from the cluster's UUID and the database's ID |

## Next step

The first compute of every import could switch, which would cost each clean move-in its standbys and archives. Unique timelines need a stored counter. Neither has been tried, and there is no test.
