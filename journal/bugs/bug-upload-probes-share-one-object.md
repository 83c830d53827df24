# Shards moved after an outage of the whole store had ended

**Found by** an independent test of these fixes, by a model.

**Symptom.** S3 failed all requests for 20 s. Afterwards 12 and 4 of 24 shards moved, in 2 of 5 runs.

**Cause.** All workers [probed uploads](bug-shard-server-cannot-upload.md) with one object. One's removal failed the confirmation of another's upload, so
some stayed degraded beyond the 3 s that the controller allows after an outage.

**Fix.** Each prober has its own object. A random name would leave an object behind after each failed removal.

**Test.** `test_workers_probe_with_distinct_objects` in `tests/faults/test_common_store_outage.py` checks the names, since the moves depend on timing.

**Cost.** A crash during a probe can leave 32 KiB in the store.
