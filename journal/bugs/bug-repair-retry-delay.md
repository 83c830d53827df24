# A failed repair delayed all repairs of its shard by up to 15 minutes

Suspected by an independent reading of the code, by a model.

## How it showed

On real processes, a layer whose log was released had a damaged block. A young layer of the same shard was then damaged too. Its page failed
with `corruption` until the first layer's next attempt, although the log had it. Retention could have released that log meanwhile.
In the simulator, a repair also stayed undone after the end of an outage of the object store.

## Cause

`Repairer` had one exponential delay of up to `repair_timeout / 4`, for every object and every kind of failure.

## Fix

The delay is at most 10 s if any object's failure was transient. During a delay, a timer compares the number of damaged objects with the number
that the last attempt has left, each second, and a higher one starts the next attempt.

A limit of 10 s for all failures was rejected: an attempt without a source can read and rewrite the whole layer. So a repair still
follows the restoration of an archive object by up to 15 minutes. Retention still does not wait for a repair.

## Tests

`RepairRetryTest` in `src/storage/repair/repair_test.cc`.

## Cost

During an outage, each shard with damage makes an attempt every 10 s. A waiting shard has a timer event each second.

A test of retention before a repair would need a hook that holds the repair's next attempt. Without one, the release of the log has to fall between two attempts.

## Final fix

With the [read-back](../read-back.md), retention waits for every repair that needs the log. `test_log_is_retained_while_a_repair_fails` in `tests/faults/test_layer_read_back.py` is now the test on real processes.
