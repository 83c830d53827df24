# FSM reads of cached layers waited behind stalled ones

Found by an independent test of [the limit on FSM reads](bug-slow-recovery-after-overload.md), by a model. Fixed. No release had this bug.

## How it showed

During an outage of the object store, an FSM read that needed replay failed with `overloaded`, although its layers were local.

## Cause

64 reads of uncached FSM pages held all permits of the database until their deadlines. An earlier fix exempted only pages of the page cache.

## Fix

A read that has waited 250 ms for a permit starts a probe of the object store. While that fails or hangs, FSM reads run without a permit, at most
128 on a worker. A new one displaces an older one, so memory stays bounded and a read that needs no fetch gets its turn.

| Rejected option | Why |
|---|---|
| Fail fetches at once during an outage | The nested request to a heap shard is retried until the deadline, and keeps the permit meanwhile |
| Let permits expire | That also lifts the limit in an overload, for which it exists |
| Watch the worker's own fetches | The stalled fetch can be on another server |

## Cost

Two requests a second to the object store from a worker whose FSM reads wait that long.

## The permits of heap replays

Four replays of uncached heap pages held all `fsm_replay_permits` of a worker, and so delayed the replay of a page that was in memory. That was first only read in the code, and a test then showed it.

A batch now releases its permit if none of its loads has ended for 100 ms while fetches are in progress, and takes one again before it uses the thread pool. Its loaded chains are charged to the `ChainBudget` meanwhile.
It keeps the permit if a quarter of that budget is in use or memory is short. Each four stalled batches ahead of a replay thus delay it by 100 to 200 ms, instead of until their deadlines.

## Tests

The last read of `tests/faults/test_cached_fsm_reads_in_outage.py`, and `SlowLayerTest.ReplaysThatWaitForTheObjectStoreDelayNoReplayFromMemory`.
