# Appends stopped under a log leader that alone lacks the object store

Found by an independent test of the core, by a model. [An earlier find](bug-log-leader-without-object-store.md) with this fault assumed that appends continue.

## How it shows

Packets from the leader's server to S3 are dropped. Both followers reach the store. The leader's journal reaches its limit, and appends fail with
`overloaded: the log is full`. The leader stays, although either follower could lead. The same fault on a follower has no effect.

## Cause

`JournalCleaner::evacuate_replica` calls `archive_entries` if the followers have not archived a segment's entries yet. That call waits for the archive's mutex and
for the leader's own uploads, which time out only after tens of seconds, also when a follower archives the entries meanwhile. Under pressure it also has to archive the
tails of the worker's idle logs, which other servers archive only by age. `Leader::needs_new_leader` ignored a full journal.

## Fix

Each replication reply says whether the follower's journal is a quarter below its limits. Once an entry has waited 1 s for a full journal,
the leader polls the followers. If those with space are a majority without it, it asks for another leader.

| Option | Why not |
|---|---|
| End the cleaner's wait when a follower has archived the segment | The tails of idle logs still block the release |
| Ask for another leader whenever the journal is full | In an outage of the store for all servers, the leadership would rotate without end |

## Cost

Appends pause for 1 s and an election. The former leader lags as a follower until it can release. A replication reply has one more field.

## Test

`tests/faults/test_appends_under_leader_without_store.py`.
