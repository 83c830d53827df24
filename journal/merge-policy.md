# How often history is merged

## Problem

No run of 30 s shows what merges cost over a day. `src/storage/compaction/merge_model_test.cc` runs the real policy on a day of
equal flushes: 120 MB/s of pieces into a shard of 2 TB, with instant merges and without expiry. With the former policy, such a model
rewrote each byte 7.4 times. Above 24 layers it merged the four smallest ones, and so rewrote the newest layer after nearly every flush.
One merge could also read terabytes, all of which a restart loses.

## Options

```sh
build/storage_test --gtest_filter='MergeModelTest.*'
```

The test prints the rows of the present defaults and that of the limit of 12; the others come from the same function with other settings. Flushes have 90 MB.

| Partitions | Fanout | Layer limit | At the limit | Largest merge, GB | Rewrites | Mean layers |
|---|---|---|---|---|---|---|
| 1 | 8 | 24 | The smallest window (former) | | 7.4 | |
| 1 | 8 | 24 | The window with the highest growth | 4,196 | 5.03 | 16 |
| 1 | 8 | 48 | The same | 5,599 | 4.77 | 17 |
| 1 | 8 | 32 | The same, merges up to 128 GiB (**default**) | 112 | 3.56 | 57 |
| 8 | 8 | 32 | The same | 112 | 3.51 | 16 |
| 8 | 8 | 12 | The same | 82 | 3.60 | 17 |
| 8 | 16 | 64 | The same (**with the cache of newest versions**) | 120 | 2.72 | 22 |
| 8 | 32 | 128 | The same | 69 | 1.92; 2.78 with flushes of 20 MB | 37 |

I expected the limit to matter most. The choice at the limit did: once that acts as a lower fanout, limits from 24 to 48 give nearly the same result.
The limit is 32 and not 48, because the writer is slowed only from twice that. Fanout 32 gains over 16 only if the flush size happens to save a whole tier.

The bound on a merge costs layers. Those above a quarter of it accumulate until they expire, about 12 a day for each of eight partitions, and count
towards no limit. A merge that drops expired history has no bound: it rewrites all pages of its partition.

## With the cache of newest versions

`count_storage_work` with 1 GiB in one shard, 15 MB/s, 2,500 reads/s, the mix and skew of `main.toml`, a retention of 30 s, and a quarter of
the budgets of a worker with 512 MiB. Each cell has consecutive periods of 50 s. Write amplification includes 1.7 to 2.0 for the cache's own files.

| Each row adds | Write amplification | Blocks for a read at an old LSN | Stored MB at the period's end |
|---|---|---|---|
| Fanout 8 | 4.63, 4.67, 4.63 | 4.3, 3.2, 5.4 | 1,241, 1,501, 1,648 |
| Fanout 16, no merges that reads pay for | 4.36, 4.00, 3.88 | 5.4, 4.2, 5.8 | 1,236, 1,372, 1,858 |
| [Every second image](background-jobs.md) | 4.06, 4.52, 3.80 | 5.4, 5.0, 5.1 | 1,229, 1,359, 1,693 |
| Expired layers are left to retention | 4.16, 3.51, 4.21 | 5.4, 4.6, 6.9 | 1,229, 1,523, 2,002 |
| Merges for reads again; FSM replay is paced, which the simulator had not done (**kept**) | 3.70, 4.06, 3.79 | 3.8, 5.3, 6.0 | 1,213, 1,437, 1,915 |

The means are 4.64, 4.08, 4.13, 3.96 and 3.85; only the first step exceeds the variation between periods. A miss at the newest LSN reads 1.7 to 1.9 blocks in every row.
From the first row to the last, reads at old LSNs cost 17% more blocks, and the stored bytes rose by 4%. I did not time a restore; it reads the same pieces from twice as many layers.

**A wrong guess:** that reads need no merges once the cache is on. A store counts as cached from its first stripe. On an overloaded worker the other
stripes took minutes to follow, and meanwhile a miss read 8.7 blocks from 36 layers. Reads that the cache serves pay for no merge anyway, so the exception is gone.

By extrapolation, a day with flushes of 90 MB costs 0.65 x (1 + 2.72) = 2.4 bytes of layers for each byte of log. With the cache's 1.7 to 2.0 that is 4.1 to 4.4.
Once history expires, rewriting the pages adds up to 0.65.
