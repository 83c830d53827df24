# The log is released before a failed repair is retried

Found by an independent test of the controller's scrub, by a model.

## How it shows

The controller's scrub finds a damaged layer while the log servers are down. When they return, the log's release can precede the repair's
next attempt, which takes up to 10 s. The block is then lost. The race is less likely with rounds of 30 s than with the test's short window.

## Cause

`wait_for_repairs` returns once a repair has failed, even temporarily, and `scrub_store` reports success. `ShardScrubber::scrub_worker`
ignores the report's unrepaired findings, and ends its hold on the log.

## Fix

A pass fails while a primary has damage whose repair is not known to be impossible, so the controller repeats it. Waiting for all findings instead would
retain the log for 24 h after each permanent loss. The cost is a further pass. Other repairs [still do not delay retention](bug-repair-retry-delay.md).

## Test

`test_log_is_retained_for_a_repair_that_an_outage_has_failed` in `tests/faults/test_recovery_scrub.py`.

## Final fix

With the [read-back](../read-back.md), retention waits for every repair that needs the log. `test_log_is_retained_while_a_repair_fails` in `tests/faults/test_layer_read_back.py` is now the test on real processes.
