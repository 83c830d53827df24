# A command that times out at the active controller reports the standby's refusal

Found by a reading of the client, and reproduced on real processes, by models. **Open.**

**Symptom.** MinIO is paused, and the second of two controllers is active. After 30 s, `node drain`, `database rename` and `database set-retention` fail with
`not leader: controller controller-1 is a standby`, and `database lease` with `no controller has answered before the deadline`. Neither names the cause.

**Cause.** Each attempt at the active controller expires after 2.5 s. `ControllerCall::record_error` ranks that equal to a standby's refusal, and then prefers the earlier address.

**Proposed fix.** Rank an expired attempt at a controller that answers pings above a refusal. To name the store, the controller must answer before the attempt expires. Not attempted.

**Test.** `tests/faults/test_error_of_stalled_controller.py`, an expected failure. A hook holds the request instead of the store.
