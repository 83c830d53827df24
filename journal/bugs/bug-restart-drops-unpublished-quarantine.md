# A quarantine found during an outage was lost at a restart

Found by an independent test of the quarantine, by a model. Fixed, except for [findings of the auditor](bug-unpublished-audit-finding.md).

## How it showed

The layer with the evidence was published, the object store or etcd went away, and the verifier quarantined the page. After the
server was killed and the store returned, the page was served for good.

## Cause

The entry was only in memory, and nothing verified a published layer again.

## Fix

The manifest lists the version as [pending](bug-split-child-misses-quarantine.md) until a later manifest has its result, and a
read verifies it first. Queueing it again without that check would have served the page for up to a minute after each restart.
A file on the server's disk would not survive a failover, which follows 2 s after the kill.

## Tests and cost

`test_failure_during_an_outage_survives_a_restart` in `tests/faults/test_quarantine.py`, for both services, and
`PendingVerificationTest.ContinuesWithoutReadsAfterARestartAndAnOutage`. A shard whose manifest lists 256 or more versions
publishes one more when its queue is empty.
