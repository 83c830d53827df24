# A library's read waits for its retry timeout, and not for at most 5 s

**Found by** a [comparison of the brief with the manual](../gaps-and-contradictions.md), by a model. **Open.**

**Symptom.** During an outage or a replica's first catch-up, a read at a committed LSN returns only after the client's retry timeout, 30 s by default.

**Cause.** A server answers or refuses each request within 5 s, but the library repeats it until the caller's deadline.

**Attempt.** [Giving up earlier](bug-read-times-out-before-deadline.md) was itself a bug. A caller can set a shorter timeout.

**Test.** `test_read_is_answered_or_refused_within_5_seconds` in `tests/faults/test_calls_during_outages.py` is expected to fail. It covers the outage.

## Single requests

The cause above overstates the servers. A request could wait 5 s for replay, and then 1 s for a read lease. **Fixed:** both waits now end 5 s after the first began.
`SlowShardTest.WaitsOfOneRequestForReplayAndForTheLeaseEndWithinMaxReplayWait` took 5.3 s without that.

By the code, a request still takes longer in two cases.

| Case | Bound |
|---|---|
| A sealed shard has waited for its LSN, and then asks its successors for evidence | 3 s for each round of calls |
| The LSN is replayed, and the read waits in a queue, for the object store, for another shard or for a slow connection | The call's deadline |

A limit of 5 s on the whole request was considered and not built. If it cancels the work, a read that needs 6 s never succeeds, where today it does. If the work continues without its caller,
each retry adds a copy of it to a server that is already slow.
