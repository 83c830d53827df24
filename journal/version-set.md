# One owner for a shard's versions

## The problem

A store's layers, log position, manifest pointer and writer term must agree: the manifest and the unpublished layers together
hold every entry up to the position. Nothing checked that. After `metadata recover`, etcd can have an older pointer under a newer
revision. A standby adopted its manifest, kept its own higher position, and then served and published a history with a gap.
Commit 1f638a8 had closed one route to that state, but not the transition itself.

## Options

| Option | Outcome |
|---|---|
| Guard each caller, as 1f638a8 does | Left the route through a standby that opens at the newer pointer |
| Refuse a pointer with a lower position | Not built: after a recovery that pointer is the only valid one |
| **One class without I/O that makes every transition, and rewinds to a lower pointer** | Chosen, in commit 56aa964 |

`ShardVersionSet` never suspends, so no transition can interleave with another. A flush, compaction, repair or retention job
returns a `VersionEdit`, which is refused if its term has ended or an input has been replaced. Each transition asserts, in all
builds, that no unpublished entry loses its layer and that neither the position nor the pointer regresses without a rewind.
`StoreState` keeps the I/O. The assertions visit layers, not pieces; their time has not been measured.

## Reads during a rewind

The position can now decrease under a read that has been admitted. The read service fixes the LSN in the step that admits the
request, and each read compares it with the position in the step that takes its `LayerSet`. Above the position it gets
`kUnavailable`, and the client retries. A check of every reader found one without that comparison, `explain`, which listed the
older versions as if they were all. `rewind_test.cc` covers each kind of read.
