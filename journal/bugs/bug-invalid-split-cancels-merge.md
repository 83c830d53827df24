# A refused split aborted a running merge

**Found by** an independent test of splits and merges, by a model.

**Symptom.** `shard split --cut-hash` outside the shard's range failed with `invalid argument`, and the database's merge was cancelled too.

**Cause.** `record_split` cancelled the merge before `apply_map_change` had validated the cut.

**Fix.** The cut is checked first. `apply_map_change` as a whole cannot run that early, because it refuses a shard that a staged merge covers.

**Test.** `test_invalid_split_does_not_cancel_a_merge` in `tests/admin/test_command_results.py`.

**Cost.** None.
