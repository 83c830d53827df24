# Leaders rotate if all disks of a log are very slow

**Found by** a test of [the reconciler](../reconciler.md) on uniformly slow disks, in the simulator. It is outside the fault model, which has one slow disk for each log.

**Symptom.** With writes of 0.3 to 1.5 s on all three log servers, one log had 137 elections in 3 minutes, and appends timed out. Writes of 0.1 to 0.7 s also started it in one of two traces, because a reply can follow several writes.

**Cause.** A follower answers a replication request after its sync, and `peer_timeout` is 1 s. The leader then counts both followers as unreachable and asks for a new leader, which has the same problem.
The reconciler's rule for slow disks did not cause the first election.

**Fix.** A request without a reply after a quarter of its timeout is followed by a probe on the same connection. The probe needs no disk, and its reply shows that the request has arrived.
The leader waits while each such probe is answered within the timeout, for at most `disk_stall_timeout` more. A cut-off leader still notices after 1 s.

| Rejected option, not built | Why |
|---|---|
| A longer timeout | It delays the detection of a cut-off leader |
| Keep the timeout, and only count the follower as reachable | Each repetition carries newer entries, whose sync is late again, so commits could starve |

**Cost.** A timer and two coroutines for each batch, which were not timed. A silent connection is replaced after 1.25 s instead of 1 s.

**Test.** `SlowDiskTest.LeaderStaysIfAllDisksAreSlowerThanThePeerTimeout`, in which 200 appends now succeed without an election.
