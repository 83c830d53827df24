# The structure of the read path

## Problem

`StorageContext` had 40 public members, `StoreState` ten flags that other files assigned, and `VersionReader` six callbacks into its
store. The directories of `src/storage` formed one include cycle. A cache of newest versions, partitions and branches all had to change that code.

## What was chosen

| Change | Alternative, and why not |
|---|---|
| `CacheContext`, `ReadContext` and `StorageContext` derive from each other, and `JobBudgets` is a member | Three members: the same separation, but about 300 changed uses instead of 30 |
| A design test checks five levels of includes, by path | New directories for snapshots, jobs and the writer: most files would move, and the test would check no more |
| A read passes each `ReadEvent` to a sink at once | Returning events with the value: a cancelled FSM read would lose the images that let its successor finish |
| FSM reads call the reader's three steps from `fsm/dependent_reader` | Branches in `read_value`, as before, which needed the host and the current layers |
| `check_readable` returns a snapshot, a wait or a refusal | |
| `DamageState`, the stage of the quarantine check and `ReplicaPhase` replace nine flags | One state for the whole replica: its role, stream and phase vary independently |
| `ChainSource` replaces the stored layers up to an LSN | A source of finished values: it would repeat the handling of barriers, quarantines and evidence |

## What was not done

Two counters of `Layer` that decide the caching of blocks are still written by reads, and reads still update the page cache. A shard gets
more cores through partitions, so no second thread reads a store. The jobs and the store's top level still include each other.
`ShardReplica` keeps the flags of its role and its stream.

The existing tests of `storage` and `shard` and 150 simulator seeds passed without a changed expectation.
