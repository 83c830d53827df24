# Consecutive merges stop retention

Found by [independent checks](../promise-check.md), by a model, and reproduced in the simulator. **Open.** It only keeps history longer.

## How it shows

With an object store of 30 to 100 ms, and splits and merges of one shard without a pause, the retention LSN does not advance in 90 s.

## Causes

The guess had been that the merged shard had not prepared the target. In a trace of the rounds, all shards had.

1. Retention, the release of log and the collection of objects stop from the record of a merge until the merged shard is placed. A round that starts after a placement needs 3.3 to 4 s for its archive and backup,
   and the next merge is recorded after about 2 s. The round's transaction then finds that merge, and advances nothing.
2. A round has no pointers of the children of a split that happens during it, so it counts them as unprepared.

## Attempts

| Rule | Result |
|---|---|
| If the last round has overlapped an unplaced merge, the next merge or rejoin waits for another round, which starts at once | Still no advance in 90 s, because of the second cause |
| The same, and a round during which a shard is added does not end that wait | An advance every 20 to 29 s, against the test's limit of 30. Each merge waits for two or three rounds of 7 to 12 s, mostly their collection of objects |

The second rule was not kept: it ran only in that one test, and its margin would not survive a shifted trace. Ending the wait at the round's transaction, before the collection, is the next thing to try.
Advancing during the build is unsafe, because the merged shard starts with its parents' earlier `prepared_lsn`, and would skip a target.

## Test

`RetentionLagTest.RetentionAdvancesDuringConsecutiveMerges` is the expected failure.
