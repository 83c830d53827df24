# A sealed shard reads every later finding before its first read

Found by an independent test of [read leases](../read-leases.md), by a model. Open.

## How it shows

A log has 1,000 findings after a split, all archived, and the object store answers in 30 ms. In the simulator, the first read of a healthy page of the sealed parent
fails after its 30 s. With larger journal buffers it took 19.9 s, and the same again after each idle period. No answer is wrong.
A recurring replay error commits about one finding a second for each replica, so this delays the restore that such an error calls for.

## Cause

Findings form a linked list, so `ReadLease` reads them one at a time. A sealed shard's position never passes them, and nothing stores which of them it has applied.

## Options, none built

| Option | Remainder |
|---|---|
| Store the last applied finding in the sealed shard's pointer | The first opening is as slow, unless findings also open closed shards |
| Each entry names the positions of several earlier findings, which are read concurrently | Still linear, and each read holds a frame of the archive in memory |
| The leader periodically commits the union of all findings, which ends the list | A bounded union must widen ranges, and so refuses healthy pages |

## Test

`FindingAvailabilityTest.SealedShardOpensQuicklyAfterManyArchivedFindings`.
