# A read replica neither starts nor fails after an overflowed snapshot

**Found by** an independent test of the compute's restarts and replicas, by a model.

**Symptom.** A transaction with over 64 subtransactions is open during the last checkpoint, and the primary is killed. The last message of a new
replica is `consistent recovery state reached`. A stock standby waits likewise.

**Cause.** `src/compute/recovery_start.cc` selects that checkpoint, whose list of running transactions is overflowed. PostgreSQL waits for a complete
list, which no primary writes, and `src/compute/instance.cc` waits without a limit or a message.

**Fix.** `find_recovery_start` applies PostgreSQL's rule to the lists of running transactions up to the end of the log: a standby opens after a complete
list, a shutdown checkpoint, or a list whose oldest transaction began after the first one. It selects the last checkpoint from which that holds. If no
such checkpoint is retained, the start fails and names the subtransactions, and a replacement tries again.

**Test.** `test_replica_starts_before_an_overflowed_snapshot` and `test_replica_names_an_overflowed_snapshot_without_an_earlier_checkpoint` in
`tests/compute/test_replica_start.py`. They replace an expected failure that accepted either outcome within 15 s.

**Cost.** Such a start replays more WAL. Without an earlier checkpoint, a first start fails where it waited for a live primary to end the transaction.
