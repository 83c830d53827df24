# A read replica neither starts nor fails after an overflowed snapshot

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** A transaction with over 64 subtransactions is open during the last checkpoint, and the primary is killed. The last message of a new
replica is `consistent recovery state reached`. A stock standby waits likewise.

**Cause.** `src/compute/recovery_start.cc` selects that checkpoint, whose list of running transactions is overflowed. PostgreSQL waits for a complete
list, which no primary writes, and `src/compute/instance.cc` waits without a limit or a message.

**Proposed fix.** Start at an earlier retained checkpoint that a complete list follows. Otherwise fail with the cause.

**Siblings.** Not run: with a live primary, the start or replacement of a replica waits until that transaction ends.

**Test.** `test_replica_starts_or_fails_after_an_overflowed_snapshot` in `tests/compute/test_replica_start.py` is expected to fail.

**Open.** No fix has been attempted.
