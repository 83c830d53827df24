# A lost block hides another layer's pending repair from the scrub

**Found by** an independent test of the [fix for a pending repair](bug-release-precedes-repair-retry.md), by a model.

**Symptom.** A shard has a damaged block whose log is released. The controller's scrub then finds a second damaged layer, which the log can repair, while the log servers are down.
The pass succeeds. When the log servers return, the log's release precedes the repair's next attempt, and the second block is lost too.

**Cause.** `scrub_store` and `wait_for_repairs` read `is_repair_impossible` and `is_repair_failing`, which describe the shard's last attempt. That attempt preceded the new finding.
By the code, `Repairer::run_repairs` also derives `is_repair_impossible` from the first failure alone, although a later layer can have failed temporarily.

**Fix.** Each attempt records how many objects it has left damaged, and whether any failure was temporary (`StoreState::last_repair`). A pass waits for the next attempt while more objects
are damaged, and fails if that remains so or a failure was temporary. The controller then retains the log. Resetting the two flags instead would change the errors and waits of reads.

**Cost.** On a shard whose repair is failing, a pass that finds further damage waits for one more attempt, at most `flush_timeout`.

**Test.** `tests/faults/test_repair_after_permanent_loss.py`.

## Final fix

With the [read-back](../read-back.md), retention waits for every repair that needs the log. `test_log_is_retained_while_a_repair_fails` in `tests/faults/test_layer_read_back.py` is now the test on real processes.
