# Leaders rotate if all disks of a log are very slow (open)

**Found by** a test of [the reconciler](../reconciler.md) on uniformly slow disks, in the simulator. It is outside the fault model, which has one slow disk for each log.

**Symptom.** With writes of 0.3 to 1.5 s on all three log servers, one log had 137 elections in 3 minutes, and appends timed out. Writes of 0.1 to 0.7 s also started it in one of two traces, because a reply can follow several writes.

**Cause.** A follower answers a replication request after its sync, and `peer_timeout` is 1 s. The leader then counts both followers as unreachable and asks for a new leader, which has the same problem.
The reconciler's rule for slow disks did not cause the first election.

**Why it is open.** A longer timeout delays the detection of a cut-off leader. The fix is to send a probe that needs no disk while a reply is overdue, as clients do, and to keep waiting while that is answered. It was not built.

**Test.** `SlowDiskTest.LeaderStaysIfAllDisksAreSlowerThanThePeerTimeout`.
