# A log with one server down waits after its leader restarts

**Found by** a comparison of the manual's promises with each other, by a model. Open.

**Symptom.** Two replicas with intact disks run, and appends wait until the third server returns or `node mark-lost` names it.

**Cause.** A restarted replica is recovering, so the only current replica is no majority, and the election needs every vote. The same happened when the third server
stopped 0.2 s after a restarted follower, whose disk was still full, was reported as up. `node wait` returns only after that period.

**Why it is open.** The fault model allows a disk to return rolled back, and a server cannot tell. Suppose that A and C acknowledge an entry which B lacks,
C stops, and A restarts with a disk from before that entry. A and B then have exactly the state of the harmless case, and an election between them loses the entry.
No rule of the election can therefore fix this. No code was tried.

| Option | Problem |
|---|---|
| A marker of a clean stop | An old copy of the disk has one too |
| Remove a server that is down from the voters, so that A and B are all of them | It is safe, because B then has every acknowledged entry. But if A or B fails before C is a voter again, the log waits although two replicas run. It exchanges this outage for another |

**Test.** `test_two_intact_replicas_elect_after_a_restart` in `tests/faults/test_availability_limits.py` is expected to fail.

Since [one-durable-write.md](../one-durable-write.md), the commit rule also relies on this wait: a restarted replica can have lost a damaged frame above its durable end.
