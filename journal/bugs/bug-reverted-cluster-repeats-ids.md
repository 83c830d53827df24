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

**Test.** `tests/clients/test_reverted_cluster.py`.

**Cost.** After a restart, new IDs have 9 to 12 digits. With N databases since the snapshot, IDs repeat with a probability of about N in 2.4 * 10^8. They also
repeat if the snapshot includes the controller's memory, or if the controller and all running log servers are newly added both times; neither has a test. A database that is in the snapshot
keeps its ID, and its clients do not learn of the revert.

A test of a snapshot with memory would need virtual machines, or a checkpoint and restore of all processes.

No server keeps a fact that could reveal such a revert, so the [fault model](../../docs/architecture.md#fault-model) excludes it.
