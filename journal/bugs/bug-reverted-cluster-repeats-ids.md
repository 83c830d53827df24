# A client reached another database after a revert of its cluster

**Found by** a model that read the code, and then reproduced.

**Symptom.** A cluster was reverted to a snapshot of all its directories, and got a new database. A library client that had opened a database after the
snapshot read the new one's pages.

**Cause.** The snapshot has the cluster's UUID and the last database ID, so the [binding](bug-mount-reads-replaced-cluster.md) and the ID both matched.

**Fix.** Every revert of directories restarts the controllers. In each term of a controller that has been restarted, the first new database skips a random number
of IDs, at first up to 4.9 * 10^8. The old ID is then unknown to every server, which also protects released clients. A skip takes at most 1/1,024 of what
remains of the first half of the generation, so the IDs cannot run out.

| Other option | Objection |
|---|---|
| A random identity in each request | Changes messages that released clients need, and does not protect them |
| IDs from the clock | A revert can reset the clock |
| A skip in every term | A new cluster's first IDs would no longer be 1, 2, and so on |

**Second fix.** A controller that was added after the snapshot is in its first incarnation both times, so it skipped nothing, and the old client again read the
other database. A term now also skips if it is not the first and a log server has restarted. Skipping in every term but the first was rejected: a takeover during
a slow first start would change a new cluster's first IDs.

**Third fix.** A snapshot with the controller's memory repeats its term and its random numbers, and shows no restart. Every allocation now skips, by a hash of the term's ID and of the request's time in nanoseconds,
if the cluster has restarted or the term is 10 minutes old. After a term's first database, a skip is at most 2^20, so about a million creations keep that distance. Random IDs from the start were rejected:
the manual's examples and the tests number a new cluster's databases from 1.

**Tests.** `tests/clients/test_reverted_cluster.py`, and `SnapshotTest`, for which two simulations with one seed are two copies of a snapshot.

**Cost.** IDs have 9 to 12 digits, except in a new cluster. With N databases since the snapshot, IDs repeat with a probability of about N in 2.4 * 10^8 after a restart, and of about N in 500,000 without one.

**What remains.** IDs repeat if both creations are within the first 10 minutes of a term, in a cluster whose controller and log servers have never restarted. A database that is in the snapshot
keeps its ID, and its clients do not learn of the revert. No server keeps a fact that could reveal a revert with memory, so the [fault model](../../docs/architecture.md#fault-model) excludes it.
`SnapshotTest.DatabaseIdsDoNotRepeatAfterARevertWithinTheFirstMinutes` is the expected failure.

A second reader, a model, found that this is a choice and no proof: the skip by the request's time would work in the first 10 minutes too, and only the numbering in the manual and the tests is against it.
A revert that includes etcd and the store leaves no fact, but one that spares the store does: a worker's marker there is ahead of its memory, which is [accepted](bug-nodes-on-two-copies-of-the-store.md#third-attempt) so that a rolled-back disk can start.
