# `--from-archive` left a log with two voters, one of them lost, stopped

Found by an independent test of the operator's tools, by a model.

## How it showed

Both followers restarted with empty disks while the leader ran. The command exited with 0 and three copies, and the log never committed again.

## Cause

The leader had removed one lost voter. The recovery accepted any log with one voter without a copy, which assumes three voters. An election succeeds there too, but no entry commits.

## Fix

`can_elect_leader` also requires complete copies on a majority of the voters.

## Tests

`test_log_whose_followers_have_restarted_with_empty_disks_is_replaced` in `tests/faults/test_recovery_outcomes.py`.

## Cost

None.
