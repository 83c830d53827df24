# Findings in the log, and read leases

## Problem

P4 says that a page that has failed verification is never returned. Several replicas, and the shards on both sides of a split, can serve one version,
while only one has the evidence. Release 0.2.1 sent failures between them, and added a rule for each way in which a message could be missed: a sealed shard asked its
successors for each read, a lagging secondary asked its primary, a restarted replica replayed its tail first, an idle one did that in the background, and
a server stopped after 1 s without contact to any node. Each rule failed open where it could not decide, because reads had to continue without the log.
Three wrong answers remained ([isolated replica](bug-isolated-replica-misses-quarantine.md), [lagging log replica](bug-rolled-back-leader-reports-empty-tail.md),
[FSM leaf](bug-fsm-slot-of-failed-version.md)), and [sealed shards failed with their successors](bug-sealed-shard-needs-successors.md).

A replica in a minority cannot tell a partition from an outage. So it must stop in both, and whoever reports a failure must know when it has.

## Options

| Option | Cost | Outcome |
|---|---|---|
| More rules between replicas | | Cannot reach a replica that the route no longer lists |
| Ask the log for each read | A round trip for each read | Rejected |
| A lease from the leader | One request, and one round of confirmation | Reads would stop 10 s after a leader dies while etcd or the controllers are down, and idle logs would need leaders |
| A lease from a majority | Three requests, answered from memory | Built |

Only the last was built, so the others have no measurements.

| Where findings are | For | Against |
|---|---|---|
| All in the log's state, like the shard map | No read of an entry | Up to about 2 MB in each checkpoint. A lower bound would widen entries to whole forks, which no rebuild releases |
| A list of entries, whose head is in the state | 24 bytes of state; an entry can carry a page | A sealed shard may need the archive |

I chose the list. An active shard gets findings from its stream, and skips those up to its position. Only a sealed or lagging one reads entries.

## What the model shows

`spec/read_lease.pml` has a counterexample for the removal of each of ten rules. Two are easy to miss. The voters must be those of the best log among the replies:
after one replacement, two members of the old route can both lack a committed finding. And a valid lease at the reply is not enough: a slow read can have
taken its page before a renewal brought the finding. A read therefore keeps the lease with which it started, unless the later ones name the same findings.

My first model had five replicas and four changes of membership, and exhausted 4 GB in 9 minutes. It now runs twice, with more ticks or with one replacement.

## Wrong guesses

- I first wanted a flag in the manifest for a failure that is in the log. A finder can publish a failure and crash before its commit, and manifests of earlier releases have the same gap. Committing
  every failure that a replica has not seen in the log covers both, without a format.
- I thought that failover needed no change. The controller moved a shard only if its server reached no log replica, so one that reached only the leader would have refused reads for good.
  It now moves if the server reaches no majority. In the simulator that takes under 6 s, and no read fails.
- A read that contradicts the next record returned `corruption` directly, without the quarantine's reason, and so would have skipped the wait.
- At first any pending range of failed keys deferred every key's `corruption`. With 8,400 failures, a final one stayed `unavailable` for as long as the verifier found others.
- The relay through log servers stays, because FSM reads need it too.

## Costs

| Part | Cost |
|---|---|
| A read of an open shard | Two reads of the clock instead of one; no message. A sealed shard's read no longer makes a request to each successor |
| The first read of a closed shard | One round trip to a majority, concurrent with its subscription |
| Renewal | Every 2 s, one request for each pair of a shard worker and a log worker, and for each further 64 databases with an open shard. One more connection for each such pair |
| A closed shard | Nothing. A restart no longer replays every idle shard's tail, which took 200 s for 10,000 |
| A log entry | 24 bytes of memory in each replica, and 3 bytes in its record while the log has no finding. A commit has no new step |
| A finding | One commit for up to 256 failures, and again whenever a shard with that quarantine opens |
| Availability | Pages and sizes stop 8 to 10 s after the log loses its majority, and at once for a closed shard. So do `restore` and `export` |
| A quarantined page | `corruption` arrives 11.25 s later, also after each restart, move or split |

These are counts. The effect on latency was not measured.

## What remains

Until a finding is final, another replica can serve the version, and a cached FSM leaf is served until the verifier reaches the evidence. A sealed shard no longer
makes its successors check their queued evidence, and a restarted replica serves old LSNs before it has replayed later evidence. The fault model states this.

## Tests

`tests/simulation/read_lease_test.cc` has one history for each rule. `read_lease_fault_test.cc` asks every server for a failed page under random faults and a drain of a log server.
