# Losing etcd

## The problem

A log worker dropped every replica that its routes did not list. The only protection was the cluster's
UUID in the data directory, checked at registration. An etcd restored from a snapshot has the right UUID.
Reading the code for other uses of etcd's word gave this list:

| etcd lacks | Consequence |
|---|---|
| A database, or a change of members | Log workers drop the journal at their next start |
| An appointment | Promised epochs are not stored, so an epoch gets a second leader |
| A manifest pointer | The next primary claims a used writer term and overwrites its objects; the collector deletes the newer layers, whose log may be released |
| A database ID | A new database inherits, and its deletion purges, another's objects |

Nothing could rebuild etcd: names and pointers existed nowhere else.

## Detection

These options were weighed by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Require that etcd's revision never falls | A restored etcd reaches the lost revisions again at four transactions a second, or at once if the restore bumps them |
| etcd's cluster ID | A copied data directory keeps it |
| Write each transaction to the object store first | Puts the object store on the failover path |
| **A position in the controllers' history** | Chosen |

The term record already counted transactions. It gained a random term ID, and each takeover stores the
last record of the term that it ends. So one or two reads tell whether etcd's history contains a given
transaction, whatever its revisions are. Three parties remember a position: each worker in memory, each
log worker in a file, and the object store in an object's name.

The check follows the read. In the other order, a read could be answered by an etcd that was replaced
after the check. Concurrent reads share one check.

A log worker first saved its position in the background after joining a new log. That left a window in
which a crash and a rollback dropped the log, so the join now waits for the file.

## Recovery

| Option for the pointers | Why not |
|---|---|
| The newest manifest in the object store | A manifest may never have been published, and does not hold its log position |
| A copy of the pointer at each publication | One more write on each flush of each shard. [Added later](bugs/bug-archive-is-only-copy-of-tail.md#a-recovery-undid-the-flush), on top of the backup |
| **A backup before each deletion** | Chosen |

Only the controller deletes log and objects. If it first stores the pointers that it deletes against, the
backup and the remaining log are always a complete state, however old. The same backup holds the
manifests, which also repairs a manifest that has no other copy after the log is released.

Members and the map are not taken from the backup but from the journals, which the log servers report
through etcd. The usual election then decides the entries, so the recovery has no rule of its own for them.

Finding the highest epoch, incarnation, writer term and ID would need every disk, the lost ones included.
Each recovery instead continues all of them from the next multiple of 10^12.

## What the simulator found

After the faults of 15% of the rounds, etcd is wiped or rolled back under load, half of the nodes restart
on it, and the recovery runs.

| Run | Recoveries | Failing seeds | Cause |
|---|---|---|---|
| 425 seeds | 80 | 21 | A node with an empty disk created a new cluster in the empty etcd, and was bound to it for good. A node that registered just before the recovery began served afterwards without a record. Clients were also told that their database was deleted, which ended when a controller could no longer take a term during a recovery |
| 1,200 seeds | 254 | 2 | The checker assumed that the retention LSN never falls, so that a granted lease condemns earlier refusals. A backup can be one step behind. A lease after a recovery now covers only later reads |
| 450 seeds, from 700 | 95 | 0 | |
| 1,400 further runs, on later commits | 282 | 0 | |
| 1,000 seeds on a later commit | 214 | 2 | An undrain was acknowledged, and etcd was lost before the next backup of the cluster. The recovery drained the server again, so a log with a lost disk had no target for its third replica. A change to a server is now acknowledged after the backup |
| 3,000 seeds after that fix | 610 | 0 | |

With the check of the history disabled (`defect.metadata.accept_any_history`), the second seed fails on
an overwritten object.

None of the runs in the table lost an append or returned a wrong page. A wrong guess in a test: `verify` was expected to
fail on a released log, but it starts from the retention LSN.

## Removing the clocks

Three parts of the protection rested on time: a shard worker read the backup only if it had not reached etcd for 7 s, a new
controller waited 1 s for that check, and a log worker saved its position within 200 ms of a new epoch. A rollback between two
polls passed all three.

| Option for reused writer terms | Why not |
|---|---|
| Conditional PUTs | A server that ignores `If-None-Match` gives no protection and no error, and a repair must overwrite. They also do nothing for epochs |
| Check the backup before each publication | One listing for each flush. A claim, and so a flush to the local disk, would fail during an outage of the object store |
| **Check it between a claim and the next upload** | Chosen. One listing for each claim |

That needs an order on the other side too. A cluster backup in flight during the rollback could appear after the shard's check,
so the controller checks etcd again after storing it, and before anything relies on it. Either the controller sees the rollback,
or the shard sees the backup.

For epochs, each voter checks and saves etcd's position before it votes, and the candidate then finds its appointment in etcd.
Any two quorums share a voter, so an etcd that lacks the first election cannot hold a second. My first design remembered the
saved epoch, which would have let a second leader of the same epoch skip the check; votes are keyed by a random election ID.
An election now costs two more rounds of an etcd read and a synced file, and needs etcd. That time was not measured. With these
rules the controller's wait protects nothing, and is gone.

etcd before 3.4.42 can answer a read with an old value after a pause. Reading again would only make a false refusal less likely.
A refusal is instead confirmed by a transaction that compares the revision that was read.

## What remains

- A snapshot that lacks only the last second of changes is not refused by the object store. Running
  nodes refuse it, and so do log workers that joined a log or voted since.
- A rollback that loses only publications, while no controller ran, is not detected. Nothing was deleted
  meanwhile, so the older pointers are valid, but a running primary cannot publish until it restarts.
- Quarantine entries newer than the backup are lost.
- The cost of the extra read and of the backups was not measured.

## A refusal that a test expected too early

`test_backup_from_before_a_log_release_loses_no_database` failed once under load, because the recovery accepted the outdated backup. The test takes the removal of the first archive file
for the log's release, and its listing included the temporary file of a running upload, which disappears at once. The nodes were then killed before the release, and a backup whose log is whole is usable.
With such a path forced, 1 of 8 runs failed in the same assertion; the failed run itself left no listing. The test now lists only objects.

My first guess, which I had already committed, was that the kill preceded a compaction, so that a pointer copy with the whole history made the backup usable. With compaction held, the recovery still refused:
it checks the backup before it reads any copy. The test therefore no longer deletes copies either.

A second reading, by a model, finds the test stricter than before, since every pointer copy now stays. The pattern `0*`, there and in `test_corruption.py`, matches every object and no `.upload-` file, and no assertion has changed.
