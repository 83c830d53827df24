# A library's read waits for its retry timeout, and not for at most 5 s

**Found by** a [comparison of the brief with the manual](../gaps-and-contradictions.md), by a model. **Open.**

**Symptom.** During an outage or a replica's first catch-up, a read at a committed LSN returns only after the client's retry timeout, 30 s by default.

**Cause.** A server answers or refuses each request within 5 s, but the library repeats it until the caller's deadline.

**Attempt.** [Giving up earlier](bug-read-times-out-before-deadline.md) was itself a bug. A caller can set a shorter timeout.

**Test.** `test_read_is_answered_or_refused_within_5_seconds` in `tests/faults/test_calls_during_outages.py` is expected to fail. It covers the outage.
