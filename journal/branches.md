# Branches

## Problem

A database had one history. After a restore, or a failover of the source to a lagging standby, the only way on was a new import of up to 8 TB.
A split child already starts from its parent's manifest, so sharing files was not the difficulty. These four things were:

1. A layer can continue above the branch point, and the branch later has other records at the same LSNs.
2. Layers, pointers and repairs name log indexes, which mean nothing in another log.
3. The collector and the deletion each assumed that only one database references `databases/ID/`.
4. A finding is final only when nobody can serve the version, and now other databases can.

The options below were compared by reading the code. Only the chosen ones were built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the limit is stored | In each layer of a new manifest, whose `max_lsn` is lowered too. Every check of overlap then stays right unchanged | In the pointer, with the parent's manifest. That writes no object, but the backup, a replica's copy and the recovery decode manifests without a pointer, and each would have shown the parent's future |
| Where it is applied | `read/layer_visibility`: a point query's LSN is lowered before the index search, and a scan's blocks are filtered before any consumer gets them | A parameter of the block decoder. A read of a hot page would have fetched every hidden block first, and each of five consumers would have to pass the value. A scan of a spanning layer now copies its pieces once more, on the thread pool |
| The branch's first log index | 1, released from the start. Inherited layers have the entries (0, 1] | An index above the parent's needs a log that starts from a snapshot. Index 0 looks simplest, but the rebuild of a lost manifest "from the whole log" would then succeed and return a shard without its inherited pages. With a released entry, repair, `verify` and `metadata recover` refuse that by their existing rules |
| Branch points | Any record boundary | Only the ends of log entries, because an FSM candidate stands for updates up to the end of its entry. That worry was unfounded: the branch point is the end of entry 1, and a new router repeats its candidates. `--time` and a promotion both need a point within an entry |
| Which manifests | Those of the active shards, which have all retained history of their ranges | Those of the owners at the branch point. A sealed shard does not ingest later findings, and can be retired during the creation |
| Atomic creation | The ID is reserved as a deleted database, and one transaction makes it live | One transaction for everything holds 32 pointers. A new state "creating" would have needed its own cleanup, and every part of the controller would have had to know it |
| References | The ancestor's collector reads the saved manifests of its descendants once in a term, and keeps the hashes of the inherited names. Such a set only shrinks, so an old one is safe | Stored reference counts must survive a recovery of etcd. Reading all descendants at each collection costs 8,000 requests for 1,000 idle branches |
| Findings | The leader marks a finding as shared if it starts at or below the log's highest branch point. Each replica that sees the mark asks the controller to commit it to the relatives, and waits | A flag in the route arrives too late to be ordered with a creation. Asking the controller for every finding would make databases without branches depend on it |
| Rename | Requests that state an ID may use a former name | Without that, a running compute loses its route at the next failover, since it asks by name and ID |

Two background jobs would have given every idle branch its own copy of the data: the compaction of expired history, and the rejoin of idle partitions.
Neither starts for inherited layers now. The price is that an idle branch keeps its parent's expired history in shared files.

## Tests

- Parent, branch and a branch of that equal stock recovery of their own timelines at several LSNs, with splits, and after the deletion of both ancestors and of all caches.
- The storage model continues as a branch at random points, and a fifth of the simulator's seeds create and delete branches and parents under faults.
  Each has a planted defect that it must find: no limit, and no references. Of 266 further seeds with branches, one failed in the harness:
  a creation whose client had been cancelled finished after the final listing, and rightly kept its deleted parent's record.
- The first runs found no defect in the product. One model seed failed because a branch with only control entries does not publish, which is intended.
- 10 of 25 model seeds with lost objects then stopped: they had lost the barrier file of an inherited layer, which no log reproduces once the parent is gone.
  That is the existing rule for released log, so the model now keeps the ancestors' logs, and spares the barrier files that no log reproduces. It did show a cost: a compaction that merged a branch's own
  layers with an inherited one ended their repair from the log. The independent test has the fix.

## Measurements

Single runs of `bench.branch_speed` on 4 cores of a machine with a load of about 100 on 32, so the times are upper bounds and no headline figures.
The parent ran the main job at `--scale 0.05`: 6 MB/s and about 200 MiB.

| Case | Result |
|---|---|
| Creation under that load, with the flush of all shards | 1.56, 0.65 and 0.68 s |
| Creation without a flush, at depths 2 to 20 | 0.20 to 0.38 s |
| The parent's read p99 in those three seconds, and in the other twelve | 4.5 to 7.7 ms, and 4.2 to 12.0 ms |
| Export of the parent, and of an unwritten branch at depth 20, alternately | 0.89, 0.51, 0.63 s, and 0.98, 0.69, 0.58 s |
| Anonymous memory of all nodes for each idle branch of 8 shards, and for each empty database, from the 150th to the 300th | 45 KiB, and 45 KiB |

The first version of the last measurement gave -874 KiB, because it began directly after the servers' start, when they still hold memory that they release later.

## Independent test

By a model that did not write the code, on real processes. Two things broke, both in repair.

| Finding | Cause | Fix |
|---|---|---|
| One flipped bit lost a page that was written after the branch point, although the retained log had it | A layer that is merged with an inherited one starts at the released entry 1, so the repair used no log. The first compaction of a branch can produce one | The repair searches the ancestors' logs by LSN, and continues with the branch's own. If the start is gone, it replays the rest after the repair timeout, and quarantines only the earlier versions |
| The repair of an inherited layer brought back the pages of a dropped database | The replay ended at the layer's `max_lsn`. A compaction had removed the drop's barrier, which lay above that, together with the pages | It ends at `folded_lsn` if that is higher |

Never merging across the branch point would have been less code, but a shard merge and a rejoin of partitions always write one layer. A list of origins in each layer would
have needed a format change, and grows with each merge. The second finding came from reading, and its first two tests passed without the fix: a barrier expires only strictly below
the retention LSN, so the test needs a later record that reaches no shard.

A token does not work with its database's new name, as the manual had implied. The manual now says so.

These held:

- Branch points within a record: before a commit, a truncation and a database copy, and after that copy. Each equals stock recovery with its FSM, at the branch point and after its own WAL,
  through the parent's merge, a window of 0, log release and deletion, and with erased caches. Also on PostgreSQL 17 with the cache of newest versions forced on.
- All six orders of deleting a parent, its branch and a branch of that, with a restart of the controller after each step. No object remains.
- Branches during splits and merges, and of a shard with three partitions under load. The loss of etcd and of all processes directly after a creation.
- `--time` on a branch, below its branch point and at a time that only its parent has.
- Tokens across a rename, and a finding that reaches a grandchild whose parent is deleted.
- 100 flipped bits in each of two merged layers of real WAL whose parent is deleted: of 6,949 pages, 645 were refused and none was wrong.

Not tried: the new repair in the storage model, whose host does not search by LSN; a finding that starts in a branch; S3.
