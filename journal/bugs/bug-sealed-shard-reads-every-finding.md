# A sealed shard reads every later finding before its first read

Found by an independent test of [read leases](../read-leases.md), by a model. Fixed for findings that are committed under version 8.

## How it showed

A log has 1,000 findings after a split, all archived, and the object store answers in 30 ms. In the simulator, the first read of a healthy page of the sealed parent
failed after its 30 s. With larger journal buffers it took 19.9 s, and the same again after each idle period. No answer was wrong.
A recurring replay error commits about one finding a second for each replica, so this delayed the restore that such an error calls for.

## Cause

Findings form a linked list, so `ReadLease` read them one at a time. A sealed shard's position never passes them, and nothing stores which of them it has applied.

## Options

| Option | Remainder |
|---|---|
| Store the last applied finding in the sealed shard's pointer | The first opening is as slow, unless findings also open closed shards |
| A log replica reads the neighbors of an archived finding too | No gain if WAL lies between the findings |
| **Each entry names the positions of several earlier findings, which are read concurrently** | Chosen. Still linear |
| The leader periodically commits the union of all findings, which ends the list | A bounded union must widen ranges, and so refuses healthy pages |

## Fix

An entry names the findings at distances 2, 4 and so on up to 256, and a shard reads 32 at a time. It still follows every link of the list, so no answer depends on the new positions.
A leader has them only in memory, and names only the findings from its own start on.

## Cost and remainder

Up to 8 positions in each finding. The wait still grows with the number of findings, at about a 32nd of the former rate, so by calculation some 10,000 archived ones can fail the first reads.
Findings of earlier versions, those that `--from-archive` has copied, and the first of each leader are read one at a time.

## Tests

`SealedShardOpensQuicklyAfterManyArchivedFindings`, `SealedShardOpensQuicklyAfterFindingsInSeparateObjects` and `SealedShardAppliesEveryFindingOfSeveralLeadersAndObjects` in `FindingAvailabilityTest`.
`SealedShardServesAHealthyPageAfterManyFindingsInASlowStore` is the expected failure of the remainder, with 2,000 findings at 300 ms. With 20,000 at 30 ms the read fails too, but that takes 40 s to simulate.

## Reads from every replica of the grant

With 1,000 findings at 30 ms, the first read took 4.5 to 5.04 s in twelve traces of the simulator, against the test's 5 s. All reads went to one log worker, which reads 32 objects at a time.
They now alternate between the workers that have granted the lease: 2.7 to 3.6 s in eight traces.
