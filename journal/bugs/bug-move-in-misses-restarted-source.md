# A move-in lacks the commits of a source that has run again

Found by a review of [the check of the shutdown checkpoint](bug-move-in-loses-commits.md), by a model. Open.

## How it shows

The source shuts down, and the log gets its shutdown checkpoint. The source starts again and commits while no follower runs. The first compute starts without those commits, and without an error.
Nothing is checked at all if the last writer was a follower or `wal append` of 0.3.0, or a library.

## Cause

The compute has no connection to the source, and the log is the same as after a complete move-in. Only a follower of this release marks a log as followed.

## Next step

A fix needs evidence from outside the log, such as the source's control file as an argument of the first compute. It has not been tried.

## Test

`test_compute_has_the_commits_of_a_source_that_has_run_again` in `tests/compute/test_move_in.py`.
