# One `SlowDown` limits an idle worker until its next failover

**Found by** an independent check of the promises, by a model.

**Symptom.** After one 503 `SlowDown` at each idle worker, a later failover stalled reads for 6.3 to 7.6 s, against 2.5 to 3.6 s after a status 500.

**Cause.** `RequestPacer` set its limit to 0.7 times the measured rate, which for an idle worker gives the minimum of 5 requests/s. Only successes raised it.

**Fix.** The limit expires 5 s after its last reduction. A rate in full use regains its former value in 2.4 s, so a server with a real limit renews it earlier.
The first refusal after such an interval sets no limit, since expiry alone would not help a failover that itself gets the refusal. That request still backs off.

**Not fixed.** A server that refuses 10% of the requests at any rate still holds the limit near 5 requests/s. A threshold on the share of refusals
was not tried. It conflicts with the test that allows 2% of refusals at a real limit.

**Test.** `IdleRequestPacerTest` in `src/object_store/request_pacer_test.cc`. For the open part, `test_refusals_at_any_rate_do_not_minimize_the_rate` in
`tests/faults/test_s3_request_rates.py` is expected to fail: the worker fell below 10 requests/s after 180 requests of a flush.
