# A move-in lacks the commits of a source that has run again

Found by a review of [the check of the shutdown checkpoint](bug-move-in-loses-commits.md), by a model. Open.

## How it shows

The source shuts down, and the log gets its shutdown checkpoint. The source starts again and commits while no follower runs. The first compute starts without those commits, and without an error.
Nothing is checked at all if the last writer was a follower or `wal append` of 0.3.0, or a library.

## Cause

The compute has no connection to the source, and the log is the same as after a complete move-in. Only a follower of this release marks a log as followed.

## Why no compute can detect it

Take two runs with the same WAL up to the shutdown checkpoint. In one the source stays stopped. In the other it starts, commits and stops while no follower runs. Those steps send nothing to the cluster,
so the cluster's state, the compute's arguments and everything that it can reach are equal, if the source is on another machine. The compute therefore starts in both runs or in neither, and the first is the documented move-in.

| Evidence | Objection |
|---|---|
| A running follower as a witness | It cannot tell a stopped source from an unreachable one |
| A connection to the source's address | The source is stopped again, and another server can have that address |
| The source's `pg_control` or checkpoint LSN as a required argument | Refuses the documented move-in. It shows only the time at which it was copied, as does `wal append` of the stopped source's `pg_wal`, which the manual now advises as the last step |

The same holds for a writer without a mark. A library or `wal append` stores WAL up to an end that its caller states, and a compute on such a log is the documented way to run a copy.
A build that required the shutdown checkpoint of every import refused those copies, in both cases of `test_first_compute_of_an_import_leaves_the_timeline_of_the_source`, and still missed the restarted source. It was undone.

The missing commits stay on the source, and were never acknowledged by the cluster. The two histories [no longer share a timeline](bug-root-database-shares-timeline.md).

**Second reading, by a model.** The proof holds for every compute that must accept the documented move-in.

## Test

`test_compute_has_the_commits_of_a_source_that_has_run_again` in `tests/compute/test_move_in.py` is expected to fail.
