# `PagestoreReadsFailing` misses requests that fail as a whole

Found by a reading of the alerts, and reproduced on real processes, by models. **Open.**

**Symptom.** A shard server is cut off from the log servers. A read at the commit LSN fails with `timeout`, while the server is ready and `shard_failed_keys_total` stays 0.
The read's duration is recorded, so by its rule the warning `PagestoreReadsSlow` fires after 15 minutes if over 1% of that server's reads fail so.

**Cause.** Only `make_key_result` increments the counter. A request that times out in its wait for replay has no results of keys.

**Proposed fix.** Count the keys of such a request too, unless the log ends below its LSN, which is the client's error. Not attempted.

**Test.** `tests/faults/test_alert_for_timeouts.py`, an expected failure.
