# `scrub` passed without reading the shards of a server that was marked as lost

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

The only usable shard server died and was marked as lost, so its shards stayed placed on it. With a damaged layer, `scrub` printed `0 findings` and exited with 0.

## Cause

The command omitted lost servers, and checked the coverage only of the workers that had answered.

## Fix

It omits a lost server only if that is the primary of no selected shard and the leader of no selected log. `--report-only` does the same.

[A log without a leader](bug-scrub-skips-log-without-leader.md) was a second omission.

## Tests

`test_scrub_fails_while_a_lost_server_has_a_shard` in `tests/faults/test_checks_of_unreadable_data.py`.

## Cost

While a server is marked as lost, `--report-only` fetches the routes.
