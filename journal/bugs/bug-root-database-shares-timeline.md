# Two histories can still share a timeline

Found by a review of [the timelines of branches](bug-branch-keeps-parent-timeline.md), by a model. Partly fixed.

## How it shows

A standby or `pg_receivewal` that moves between two such histories gets no error, and mixes their WAL.

| Histories | Cause | State |
|---|---|---|
| The compute of an imported database, and its source or a branch that follows the source | A root database switched only at a failover of a log with the follower's mark | Fixed |
| Two relatives whose IDs differ by a multiple of 1,048,573, or two copies of one cluster or object store | The timeline is derived from the cluster's UUID and the database's ID | Open |

## Fix

Every import except `--initdb` saves an empty mark among the log's compute files, and `wal append` adds it to an earlier import. The first compute of a log with that mark, or with a follower's, starts its own timeline,
and then removes both. That covers libraries and programs of 0.3.0 as writers.

The first design kept the timeline if the log ended with a shutdown checkpoint. But a source can start again after that, as when a move-in is abandoned, and [no compute can see it](bug-move-in-misses-restarted-source.md).
A rule without a mark was rejected: the log of a killed compute of 0.3.0 looks like a source's, so an upgrade would have broken the standbys of databases from `--initdb`.

Version 9 [replaces the marks](bug-move-in-misses-restarted-source.md#where-no-compute-yet-is-stored) by a field of the record, which `--initdb` sets to "no source". That reverses the default:
a database without the field and without a mark also starts its own timeline, unless a compute has ever saved a file in its log, as every compute since 0.4.0 has. So an import that 0.3.0 alone has written is covered.
The cost is the one rejected above, but only for a database that has had no compute of 0.4.0: its standbys get an error, and need a new base backup.

## What remains

A counter cannot separate copies, because it is copied with them. No rule can: two copies have equal state, so only a random timeline differs, and PostgreSQL has 2^31 of them. A chain of switches must ascend,
which leaves about a million values for each. A random choice would thus replace a certain collision of copies by the present probability of relatives, but give that probability to all siblings, which now have none.
It would also need stored state that shows a timeline to be the database's own, and a compute of 0.3.0 removes unknown files from that state. It has not been built.

**Second reading, by a model.** No rule separates copies with certainty, and a random timeline would not separate those that are taken after the first compute's start, which no compute can tell from a restart.

## Tests

`test_first_compute_of_an_import_leaves_the_timeline_of_the_source` in `tests/compute/test_timelines.py`. `test_two_copies_of_a_cluster_give_a_branch_different_timelines` is expected to fail.

## Cost

After every move-in, the standbys and WAL archives of the source need a new base backup. An import has one more log entry.
