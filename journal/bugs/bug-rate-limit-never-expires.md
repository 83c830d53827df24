# One `SlowDown` limits an idle worker until its next failover

**Found by** an independent check of the promises, by a model.

**Symptom.** After one 503 `SlowDown` at each idle worker, a later failover stalled reads for 6.3 to 7.6 s, against 2.5 to 3.6 s after a status 500.

**Cause.** `RequestPacer` set its limit to 0.7 times the measured rate, which for an idle worker gives the minimum of 5 requests/s. Only successes raised it.

**Fix.** The limit expires 5 s after its last reduction. A rate in full use regains its former value in 2.4 s, so a server with a real limit renews it earlier.
The first refusal after such an interval sets no limit, since expiry alone would not help a failover that itself gets the refusal. That request still backs off.

**Second fix.** A server that refused 10% of the requests at any rate still held the limit near 5 requests/s. A threshold on the share of refusals alone would allow that share at a real limit.
But if under 30% are refused because of the rate, one reduction to 0.7 ends the refusals until the rate has grown again. So a refusal soon after such a reduction lifts the limit, until the share reaches 30% or the refusals end.
At such a share, the limit is at least 20 requests/s. My first version lacked that floor, and paced ten requests of a nearly idle worker at 5 a second.
The second counted only the requests since the first refusal, so that one early refusal was a high share, and the test failed in one of five runs. The share now covers about the last second.

**Limits.** Refusals of 30% or more still give the minimum. A real limit below about 20 requests/s, or one that begins during other refusals, has about a third of the requests refused: 36% and 34% at limits of 8 and 15 requests/s, which were in full use.

**Tests.** `IdleRequestPacerTest`, `RequestPacerTest.RefusalsAtAnyRateSetNoLimit` and `test_refusals_at_any_rate_do_not_minimize_the_rate`.
