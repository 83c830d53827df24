# Summary layers in place of the newest-version cache

## Problem

With data far larger than memory, shard servers moved 13 to 30 device bytes for each byte of log, and the main job reached 49 of 120 MB/s with a disk for each server.
The [newest-version cache](newest-version-cache.md) was a second LSM tree on every replica. It saved nothing with full-page images, each split or move built it again,
and it had 2 to 5 files for each of the 131,072 stripes of a 2 TB shard. The verifier, FSM replay and scans never used it.

## Where the summaries are recorded

A summary is a merge that keeps only each page's newest chain. Its inputs must stay, for reads at old LSNs.

| Option | Result |
|---|---|
| The summary replaces its inputs in the manifest, and names an object that lists them | The prototype, with the list only in memory. Every reader must descend into the inputs, and five that did not saw stale pages without an error. The lists would need loading on demand, repair, backup and collection of their own |
| **The layers stay as they are, and summaries are a second list over ranges of them** | Chosen. A reader that ignores summaries is slow but correct. Repair, read-back, recovery and the evidence scan did not change, and the repair of a summary is its removal |

The cost is a manifest that lists every retained layer, and is written at each flush. So merges of up to 8 flushes stay plain, and above 256 layers the covered ones are merged too,
which rewrites their bytes once more. The counts below never reach that number.

## Counts

`count_storage_work` with the command in its README and `--period-count 2`; one run each, and every page checked. W and R are the device bytes written and read for each byte of log, and
ops the device reads for each read of a client. Cells have period 1; period 2. A merge into the base takes most of a period, so two periods are no steady state.

| `counts_zipf` | W | R | Blocks a miss | Blocks at an old LSN | Objects, MB |
|---|---|---|---|---|---|
| The cache, with [packed leaves](packed-index-leaves.md) | 6.1; 5.5 | 10.0; 9.2 | 1.9; 2.0 | 3.4; 7.6 | 725; 829 |
| Summaries above 16 flushes | 2.5; 2.1 | 9.9; 9.7 | 4.9; 5.6 | 13; 21 | 1,821; 2,315 |
| Above 4 flushes | 1.8; 3.0 | 8.8; 11.7 | 4.8; 6.4 | 9.5; 12 | 2,066; 2,874 |
| Above 4 flushes, with a fanout of 16 | 2.8; 2.0 | 10.3; 9.8 | 4.7; 5.2 | 8.1; 10 | 2,199; 2,836 |
| **Above 8 flushes, reads by sector, and bases in batches** | 1.9; 2.7 | 6.3; 7.7 | 4.8; 5.7 | 12; 21 | 1,622; 2,171 |

| The last row's code | W | R | ops | Blocks a miss | Blocks at an old LSN | Objects, MB | W + R with the cache at ef6f69b9 |
|---|---|---|---|---|---|---|---|
| `counts_zipf` | 1.9; 2.7 | 6.3; 7.7 | 3.4; 3.7 | 4.8; 5.7 | 12; 21 | 1,622; 2,171 | 15.6 |
| `counts_uniform` | 3.0; 3.6 | 7.8; 9.0 | 4.6; 5.4 | 4.0; 4.8 | 9.4; 13 | 1,809; 2,769 | 17.4 |
| `counts_zipf_images` | 3.8; 3.3 | 8.3; 7.7 | 2.0; 2.0 | 1.1; 1.1 | 1.5; 1.4 | 1,948; 2,990 | 22.2 |
| `counts_uniform_images` | 4.7; 3.5 | 9.6; 8.0 | 2.0; 1.9 | 0.7; 0.7 | 1.0; 1.0 | 2,412; 3,253 | 22.4 |

The last column is from the prototype's measurements, mostly of periods 2 and 3.

- **Summaries alone** halve W and leave R as it was: they trade the cache's rewrites for the blocks of misses. They raise ops from about 2 to 3.5, and the object store's size 2.6-fold.
- **Reads by sector** take the bytes of single keys from 6.4 to 3.5. Those rows count the requested bytes, so a device with sectors of 512 bytes reads about 0.3 more.
  The earlier rows count whole blocks of 4 KiB. Only direct I/O gains; the kernel's cache still reads pages.
- **Bases in batches** change no count. They move the decoding to the thread pool, and were not timed by themselves.
- **No check after a summary's upload** saves its size in R: 0.6 to 2.7.

W + R is 9.3, 11.7, 11.6 and 12.9 on average, which misses the aims of 8, 10, 9 and 9. The check of the other uploads is 1.3 to 1.9 of that, and with images the verifier 2.3 to 2.6.
Reads at old LSNs miss their aim of 12 blocks with skewed updates, probably because a hot page has hundreds of deltas in each plain layer. A limit of 4 flushes meets it, but then every
flush is a layer of the manifest, and a long run pays for the merges of covered layers instead.

## Times, and a scheduler in place of the merge pacer

Three alternating runs of each variant on an idle 32-core EPYC VM with one shared disk, before the rules on small, imported and evicted layers below. No read failed or was wrong.
The cache was not timed in these runs; [later ones](first-timed-runs-of-version-9.md#data-larger-than-memory) gave it 49 to 60 MB/s, against 31 to 52 with summaries, and once reads that waited for 17 s with summaries.
The second variant sends the scans and writes of `DiskCache` through an `IoScheduler` with a minimum window of 2 MiB, counts point reads
against that window without delaying them, and deletes the pacer of merges.

| | With the pacer | With the scheduler |
|---|---|---|
| `larger_than_memory_half`, 35 s directly after the preload: MB/s of the 60 offered | 55; 57; 43 | 46; 48; 44 |
| Read p99, ms | 126; 47; 118 | 199; 84; 131 |
| Longest read, ms | 378; 233; 296 | 705; 324; 515 |
| Blocks a miss | 6.3; 5.8; 7.5 | 7.7; 7.2; 6.9 |
| W | 2.7; 2.5; 3.0 | 3.1; 2.9; 2.9 |
| `main.toml`, 16 s: read p99, ms | 1.9; 1.4; 1.5 | 1.3; 1.2; 1.1 |
| Commit p99, and its concurrent floor, ms | 46, 16; 78, 24; 19, 7 | 20, 9; 8, 4; 20, 9 |

**Neither holds 60 MB/s,** and commits wait for seconds behind the slowed writer. The scheduler does not harm the job in memory, whose differences follow the floor's. On large data it
is worse in two of three pairs, and has more blocks a miss. Probably merges get only the background class's sixteenth while misses fill the window, which makes misses dearer still.
Commit e6fda0dc has the variant. [The cause was another](merge-pipeline.md), and the scheduler has since replaced the pacer.

## Bugs that the storage model found

All three gave wrong pages after a file-copy `CREATE DATABASE`, or could. The wrong guess was that a derived layer cannot affect what the other layers hold.

| Bug | Frequency | Fix |
|---|---|---|
| The preparation of retention skipped a copied key because a *summary* had its image. The copy then counted as materialized, although the layers lacked the image | 5 of 300 runs | It reads the layers without their summaries |
| The reverse: a compaction inside a summary can add an image of a copied key, which the summary lacks | Found by reading; no run is known to show it | Such a compaction removes the summary |
| An empty output removed its inputs, as after a plain merge. A split child's range of some layers can hold only images that a later barrier hides | About 1 of 1,000 runs; none of 2,000 afterwards | The job is repeated as a plain merge |

A quarter of the model's seeds now have four times as many barriers. The hook `defect.storage.read_summary_at_old_lsn` checks that the model notices a wrong selection.

Two more were found by reading. Summaries of an import would have been copies that retention never removes, so only history counts towards the limit. And covered layers would have filled
the disk cache, at which a secondary stops its prefetch, so they are evicted once it is half full.

`BoundedWorkTest` then found a read at an old LSN of 173 pieces, above its bound of 160. The probable cause was that small layers under a summary are never merged again, and so
get no images. Three or more adjacent small layers are now merged plainly before a summary covers them, and the test passes. The tables above precede that rule.
With it, `counts_zipf` has W 3.3; 2.1, R 7.9; 7.1, 5.2; 5.8 blocks a miss, and 13; 22 at an old LSN. The rule itself adds about 0.15 to W. The rest of the difference
is in the summaries, whose large merges fall into other periods.

## Reads at old LSNs, and the size of the object store

The following counts are from `counts_zipf` at a quarter of its size and of its caches, for periods 1 to 6 or fewer. The bound on the objects is 336 MB plus 160 for each period.

**Wrong guesses.** The 13 to 22 blocks of an old read were blamed on long chains, and then on missing summaries. Images from 128 deltas, no limit on a first attempt, and a larger share
for superseded summaries each left 20 or 21. Larger plain merges helped only while they kept the number of layers low, and raised the blocks of a miss to 6 to 9.

**Cause.** A trace showed that such a read visited every *later* layer. Background work adds images and resolved entries of FSM keys at old LSNs, so nearly every layer's `min_lsn` is old.
Its filter then passes the page, and the block has nothing below the read's LSN. `LayerInfo::min_page_lsn` now excludes those layers. Skipping by `start_lsn` would have needed no field, but
is wrong for the images of copied keys and for the first layer of two merged shards.

| Change | Blocks at an old LSN | Objects, MB |
|---|---|---|
| Before | 8; 16; 20; 20 | 458; 604; 822; 957 |
| Superseded summaries limited to the size of the history | 10; 16; 21 | 407; 542; 640 |
| **And `min_page_lsn`** | 2.5; 2.8; 3.9; 2.6; 3.6; 3.6 | 419; 541; 634; 756; 820; 899 |
| Half of that limit, and no merges of covered layers | 2.7; 3.9; 7.6; 6.4; 8.4; 11 | 352; 450; 443; 587; 657; 720 |

The summary that goes first saves the fewest layers, times the history for which reads select it, for each of its bytes. Half of the limit gave 15 blocks in `SummaryTest`, so the whole stays.

Merges of covered layers began at 256 layers, in period 4, and added 0.3 to 1.0 to W and twice that to R. They now begin at 1,024, which is a day of a shard with 12 MB/s.

## What is left

- Summaries keep all FSM entries, and background replay of old entries loads the index of covered layers. Without retention, index reads rose from 0.02 to 0.75 for each read in six periods.
- Retention still rewrites the base, from the summaries up to its cutoff. Making a base summary the oldest layer would save that, but it needs duplicates and a read-back.
- The verifier takes 1.3 ops with images, and FSM entries are not resolved in merges.
- `LayerSet` is copied for each FSM read and each image of a copied key, and a read at an old LSN visits each later layer. Both take time in proportion to the covered layers.
- A summary's barriers are a second copy in memory.
