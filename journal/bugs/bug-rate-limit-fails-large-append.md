# Under a rate limit, a large append times out although it is committed

Found by an independent test of suspected bugs, by a model. **Open.**

**Symptom.** With `--log-rate-mib=1`, a library's append of one record of 40 MiB failed with a timeout. A rate limit should only delay the writer. `wal append`
was not affected.

**Cause.** `Leader::wait_for_rate_limit` in `src/log/leader_requests.cc` delays the acknowledgement by the size over the rate, and the C interface limits the
whole call to `retry_timeout_ms`.

**Proposed fix.** Let the leader report that the append is committed and delayed, and count that as progress. Or acknowledge at once, and delay the next append.

**Test.** `test_rate_limit_only_delays_a_large_append` in `tests/admin/test_usage_edge_cases.py`, an expected failure.
