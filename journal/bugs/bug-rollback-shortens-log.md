# A rolled-back and a lost disk shortened a log without an error

Stated as an assumption in release 0.3.0. An independent test of suspected bugs, by a model, reproduced it. Fixed, except for a rollback that
etcd cannot know of.

## How it showed

A compute committed while one log server was down. One of the other two disks was then lost, and one replaced by an older copy. The cluster
started, and a restore had 1,000 of 1,500 rows. A rollback of two or of all three disks had the same effect.

## Cause

A rolled-back disk is a valid disk. The election counted it as intact, and so saw only one lost disk, which it tolerates.

## Fix

While its journal grows, each log worker stores its durable end in etcd, at most once a second. At its start it passes that end to the
journal, for which anything missing below it is damage. The existing rules do the rest: the replicas are incomplete until they have caught up,
and an election with two of those does not end. No commit waits for etcd.

| Option | Why not |
|---|---|
| Compare the restarted log with its archive and with the shards' manifests | Both lag by up to five minutes. The reproduced commits were in neither |
| Require `node mark-lost` before an election with an empty disk | A power loss and one lost disk are within the fault model, and would need an operator. The log would still be shorter afterwards |
| Store each log's commit position | Exact for each log, but thousands of writes a second |

My first version stored the end after any write. A start on the wrong disks then wrote checkpoints, raised the stored end, and made the right
disks count as rolled back. The second stored nothing before the worker had appended an entry. An independent test of the fix, by a model, showed that
an entry of any other log defeats that: 4 of 8 logs stayed stopped after their disks had returned. The third stored nothing while any replica of the worker was incomplete. I thought
that this needed four faults to matter, but a second test showed that one stopped log then ends the detection for good. The record now has the former end for the replicas that
are still incomplete, and the present end for all others. A third test broke that twice: one former end for all of them gave none to a log that stopped later, and a returned disk lowered
the record, so that its predecessor passed as current. Each stopped log now has its own end, and a rolled-back journal skips past the record instead.

The same test refuted my claim that nothing can show a rollback within an outage of etcd: archiving continues, and the log restarted 34 MB below its own archive.
An election with a lost voter and without a current majority now lists the archive after the longest log. Other elections do not, because a plain
power loss must not wait for the object store.

I first chose 2 s. The reproduction rolls back by 2.3 s, which an interval of 2 s misses if a write precedes the copy.

## What remains

The copy can lag by a second, or by an outage of etcd. A rollback to a state within that lag is not detected,
unless another disk is lost and the archive is longer. A shard server that keeps running then has pages of the lost entries, and does not notice.

For the lag of a second no fix exists; the second reader agreed. Take two histories: one in
which entries were acknowledged in that interval and then lost with one disk and rolled back on the other, and one in which the servers crashed
before those entries. All disks, etcd and the object store are equal in both, and the second must continue without an operator. Only a third
durable copy before the acknowledgement tells them apart, which is a commit that waits for etcd or for all three replicas. The same holds if etcd is reverted
with the disks, and within an outage of etcd, where commits must continue with two replicas and without the store.

Another reader noted that the last case needs the store to be down too. While only etcd is, a worker could write its durable end to the store, which would reduce the undetected lag from the whole outage to a second. That was not built.

A later review, by a model, looked for a rule without that write: a disk whose durable end is far above etcd's copy has run without a witness, and could count as rolled back. That misses a copy from the start of the outage,
which equals etcd's, and it stops a log with intact disks after an outage of etcd, a power loss and one lost disk. The write to the store has its own gap: a start must not wait for the store, so it would have to skip
the comparison whenever the store is slow. Neither ends the bug, and neither was built.

Another reader, a model, noted that the two histories are equal only if no surviving shard server has received the lost entries. That witness is asynchronous, so it cannot end the loss, but it could refuse: by the code, a subscription
compares only the LSN at the shard's index, and a comparison of the epoch there would show the rollback. The shard would also have to lose its read lease. That was not built.

## Tests

`src/log/rollback_test.cc`, and `tests/faults/test_rolled_back_log_disks.py`, where `test_rollback_within_an_outage_of_etcd_does_not_shorten_the_log` is expected to fail.

The detection hid the planted defect `vote_while_recovering`, which needs a rollback that nobody notices. So half of the random rollbacks, and
that of `FormerMemberDoesNotRestoreOutdatedMembership`, now remove the copies from etcd. `IdleLogsCauseNoEventsAndAreNotReported` failed because one
more random number moved the first periodic scrub into its hour; that pass now starts later for every seed.

## Cost

One etcd transaction a second for each log worker with appends, one read at its start, and one key for each worker of each disk that has ever
run. It starts with the activation of version 8. After a power loss with one lost disk, elections need the object store. A rollback makes all replicas of the worker incomplete, so a log with a second bad disk
now stops even if the third replica has every entry.
