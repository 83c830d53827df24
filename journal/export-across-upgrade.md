# One export differed across an upgrade, and 673 further runs did not

**Not explained, and not reproduced.** It stays among the [suspected bugs](suspected-bugs.md).

## The problem

In 1 of 88 runs of a review, by a model, `export` gave different results before and after an upgrade from release 0.3.0 (d05794fa, built with `-O0`) to 0.4.0 (ef6f69b9).
The run stored pgbench with deletions, `VACUUM` and two splits, exported three LSNs, restarted on the new release, split again, and repeated the exports.
Of 2,883 files, one differed, or two were missing or extra. It had no oracle and kept no files, so neither the file nor the wrong release is known. The review's 332 further runs showed nothing.

## What reading found

Nothing that can give a wrong file. These were the guesses:

| Guess | Why it does not hold |
|---|---|
| The releases redo a record differently | `src/postgres/redo` is the same in both, and so is the format of layers |
| A listing of forks misses a shard during the split | One version of the map selects all owners, each confirms its range, and a refusal repeats the whole listing. A failed size fails the export |
| A slow disk makes `SnapshotReader` read a batch in parts, and it misplaces one | The parts are consecutive, and are appended in order. Retries put each reply at its key's index |
| Concurrent writes of the export collide | Every file is created before the first write, and batches are disjoint |
| An FSM leaf depends on whether its updates are applied singly or only the last of each slot, as after a restart | Each update initializes the page before it compares the value, and a consistent tree is a function of its slots. An inconsistent one gets all updates in order |
| The hedged read of a long chain, which is new in 0.4.0, mixes two chains | The hedge has its own chain, which replaces the other whole |

The reading covered the export, the client's reads, the resolution of FSM slots, and the changes to `storage/read`, `storage/fsm` and `storage/newest` between the releases. It did not cover compaction or the replay of the log after a restart.

## The repetition

Each run does what the original did, and has 2,883 files for most recordings too. It compares each of its six exports with stock recovery to that LSN, by `tests/oracle/comparison.py`, and byte for byte
with the first export of that LSN from the same recording. The second comparison would show a difference that the masks hide, which the original run would have counted. A mismatch keeps the exports, the source and the cluster.

| From 0.3.0 to | Runs | Recordings | Differences, masked or not | Failed commands |
|---|---|---|---|---|
| 0.4.0 | 512 | 45 | 0 | 0 |
| The first commits of version 9 | 44 | 10 | 0 | 0 |
| A later build of version 9 | 117 | 12 | 0 | 0 |

Each run drew its conditions at random. The counts are of the first row:

| Condition | Runs |
|---|---|
| A writer on the cluster's disk: none; 4 KiB with `fdatasync` every 2 ms; 8 MiB every 200 ms | 181; 150; 181 |
| The old cluster is killed instead of stopped | 175 |
| Shard servers are paused for 20 to 400 ms during appends, splits and exports | 181 |
| The splits overlap the appends | 245 |
| One read a second gives a shard a warm replica | 170 |
| The new version is activated before the last split | 272 |

The runs also had 1, 2 or 4 shards, stripes of 8, 64 or 2,048 pages, and 1 or 2 workers. Up to five ran at once on four cores of a machine with a load of over 100, and took a median of 12 s instead of 4.

**Scaled down:** pgbench has 25,000 or 100,000 accounts and about 3,600 transactions, without data checksums. A recording serves up to 12 runs. The cluster has one controller and two shard servers of 256 MiB.
The exports and the stock directories are in memory, so the export's own disk was never slow. Release 0.3.0 was built with `-O1`.

## What that shows

A fault that occurs in 1 of 88 runs would have escaped 512 with a probability of 0.3%. So the fault is far rarer than that, needs a condition that these runs lack, or was in the original script or its files, which cannot be examined.
