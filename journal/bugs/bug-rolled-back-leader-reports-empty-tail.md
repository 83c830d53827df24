# A rolled-back log leader made a shard serve a failed page

Suspected in an independent test, by a model, and reproduced by another model on real processes.

## How it showed

A page was refused by evidence that an outage of the object store had left unflushed. All servers were killed. The log's leader
restarted alone, with a copy of its disk from before the evidence. The restarted shard served the wrong row.

## Cause

An empty tail [counts as a verification](bug-idle-shard-needs-log-replica.md). Any replica that a route named as the leader reported
one if its last entry was at the shard's pointer, also before its election. A lagging candidate could do the same without a rollback.

## Fix

Only a leader that has committed in its epoch reports an empty tail. Any other replica answers `kUnknown`, and the shard asks again.
`kShort` would not do, since the shard would then subscribe to the same replica.

Not covered: a subscription still believes [a replica that lacks the evidence](bug-stale-commit-index-ends-evidence-wait.md) if that
knows its last entry to be committed. A restarted replica does only after a checkpoint. Refusing those subscriptions would fail the reads
of every closed shard with a short tail while the log has no majority.

## Tests

`tests/faults/test_quarantine_log_rollback.py` and `TailReportTest.CandidateReportsNoEmptyTail`.

The subscription has a test in `tests/faults/test_undetectable_staleness.py` that is expected to fail. It needs no rollback: a follower is cut off before the
evidence, and the other two log servers stop with the shard server.

## Cost

A shard whose server restarts while its log has only a restarted minority serves no page until the election, even if its tail is empty.

## Later

Fixed by [read leases](../read-leases.md): the failure is a log entry, and a minority grants no lease. The report of an empty tail is gone.
