# Findings in the log, and read leases

## Problem

P4 says that a page that has failed verification is never returned. Several replicas, and the shards on both sides of a split, can serve one version,
while only one has the evidence. Release 0.2.1 sent failures between them, and added a rule for each way in which a message could be missed: a sealed shard asked its
successors for each read, a lagging secondary asked its primary, a restarted replica replayed its tail first, an idle one did that in the background, and
a server stopped after 1 s without contact to any node. Each rule failed open where it could not decide, because reads had to continue without the log.
Three wrong answers remained ([isolated replica](bugs/bug-isolated-replica-misses-quarantine.md), [lagging log replica](bugs/bug-rolled-back-leader-reports-empty-tail.md),
[FSM leaf](bugs/bug-fsm-slot-of-failed-version.md)), and [sealed shards failed with their successors](bugs/bug-sealed-shard-needs-successors.md).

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
[No fix is possible](bugs/bug-failed-page-is-served-until-final.md) for the first.

## Tests

`tests/simulation/read_lease_test.cc` has one history for each rule. `read_lease_fault_test.cc` asks every server for a failed page under random faults and a drain of a log server.

## Independent test

By a model that had written none of this code. Within this release, no page followed `corruption`.

| Tried | Outcome |
|---|---|
| `finding_resharding_test.cc`, 120 seeds: splits, merges, moves, idle shards, retention, an FSM leaf in another shard, empty and rolled-back disks, destroyed servers, then `metadata recover` | No late page or leaf. In 6 of the first 20 seeds no finding became final until the test marked the destroyed log server as lost: the [known limit](bugs/bug-restarted-leader-needs-third-replica.md) now stops reads too |
| [Faults under load](promise-check.md#with-read-leases), each longer than a lease | No failed read |
| 500 reads of a failed page in 10 s | **Broke.** Their retries exhausted the client's budget, and 261 ended in `unavailable` after 30 s. Four such reads sufficed to stop the hedges of healthy ones. They now wait outside the budget |
| A sealed shard after 1,000 archived findings | **Broke**, and is [fixed](bugs/bug-sealed-shard-reads-every-finding.md) |
| Evidence that arrives while a split's children are closed | **Weaker than 0.2.1.** After 25 s the sealed parent served the wrong page, and `restore` exited with 0; 0.2.1 refused both. The fault model permits this, but no time bounds it. `scrub` ends it |
| An upgrade from 0.2.1 with a failed page in a child, its sealed parent and a copied database | Refused after a normal stop, and after a kill once the manifests had the failure. After a kill within a second of the first `corruption`, **the parent served the page once more**: 0.2.1 has committed no finding |

| Question | Verdict |
|---|---|
| Does the model match the code? | Each of its ten rules is in the code. It has no divergent logs, so it does not cover the ranking by epoch or a replaced finding. Nor has it a second finding, the skipping of findings up to the shard's position, or a restart of the finder or holder |
| Must a final finding be pending again after a restart? | Yes, unless a manifest stores that it is final. It only delays the final error of a key that is refused anyway |
| The replaced fault tests | As strict for the new rule. Most now require the refusal and the recovery. The bound of 1.5 s on a relayed read went with the request that it measured. Three cases that cut all shard servers off the log still expected the former rule |
| `OverloadTest` takes its reference p99 from 30 s, not 5 s | The former test was wrong, and leases cost nothing there. One case, for 20 seeds with and without leases: the reference of 5 s was 0.77 to 1.51 and 0.77 to 1.67 ms, the mean p99 after the overload 1.26 and 1.30 ms, and one seed of each failed. The reference of 30 s is 1.20 to 1.50 ms, which is 15% higher on average. At the test's seed the limit is 1.79 ms, against 1.91 ms without leases and with 5 s. A factor of 1.3 failed three cases there |
| `MigratedShardFetchesItsBlocksFromPeer` | Fails for 1 of 20 seeds with leases, and for 2 without |
| `CorruptionTest`, seed 131 | The scrub reports that data is still moving, at about the time of an abandoned migration. No page is wrong. The seed passes without leases, which changes its whole trace; I did not find why the migration stalled |

Not tried: clocks of different rates, thousands of databases, and a finding whose archive object is lost.
