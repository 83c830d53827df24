# Under a rate limit, a large append times out although it is committed

Found by an independent test of suspected bugs, by a model. Fixed.

**Symptom.** With `--log-rate-mib=1`, a library's append of one record of 40 MiB failed with a timeout. A rate limit should only delay the writer. `wal append`
was not affected.

**Cause.** `Leader::wait_for_rate_limit` in `src/log/leader_requests.cc` delays the acknowledgement by the size over the rate, and the C interface limits the
whole call to `retry_timeout_ms`.

**Fix.** The route has the limit, and a waiting writer refreshes it. The deadline of the call, and the writer's timeout without progress, now exclude the size over
that rate. The second covers the sibling of a chunk below 16 MiB, which has no parts, under a short retry timeout. Both keep the longest delay that they have seen,
so that the removal of a limit does not end the call.

**Rejected.** Acknowledging at once only moves the timeout to the next append. A report of the delay by the leader would be a new message for the same result.

**Test.** `test_rate_limit_only_delays_a_large_append` in `tests/admin/test_usage_edge_cases.py`.

**Cost.** In an outage, an append to a limited database fails later by that time.
