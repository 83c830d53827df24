# A compute quarantined a healthy page after `pg_surgery`

**Found by** an independent test of the compute, by a model. Fixed before any release.

**Symptom.** `heap_force_kill` of a page's only row, `VACUUM (TRUNCATE off)`, an `INSERT` and a checkpoint gave `replay_mismatch_found`. After a kill of the compute, every read of the table failed with an I/O error.

**Cause.** The primary and redo store the new tuple [at different offsets](../primary-masks.md). The shards' comparison allows for that in a step before the masks, and the compute's comparison reused only the masks.

**Fix.** Both call `align_tuple_storage`.

**Test.** `tests/compute/test_false_findings.py`.
