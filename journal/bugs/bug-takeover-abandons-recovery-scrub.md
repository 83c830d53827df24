# A takeover releases the log during the scrub after a recovery

The remainder of [an earlier fix](bug-lost-manifest-undoes-repair.md), reproduced by an independent test of the controller's scrub, by a model.

## How it shows

`metadata recover` undoes a repair. The recovery's lease ends, and a controller restarts before the scrub has reached the layer. The log is
released, and the block is lost. At the default rate, a pass over more than 28 GiB on one worker outlasts the lease.

## Cause

The lease is the only durable record of the pending scrub (`RetentionManager::on_database_change`), and its removal does not wait for the scrub.

## Fix

The [read-back](../read-back.md) before each release replaces the scrub. Extending the lease would also stop the retention of layers, and an operator can release it. A flag of its own needs a new version of the database's record.

## Test

`test_undone_repair_is_repeated_before_the_release` in `tests/faults/test_recovery_scrub.py`.
