# The bytes that the log puts on its device

## Problem

The log servers wrote 7.3 bytes for each byte of log, and [the read-back](read-back-on-one-disk.md) could push a shared disk into a slow state that it did not leave.

## The count

For each byte of the main job's WAL, over three replicas. The sum is computed from these parts; a run at 24 MB/s with growing journals measured 7.4.

| Bytes | Release 0.2.1 | Now |
|---|---|---|
| Entries, with their digests | 3.3 | 3.3; 2.2 while the disk is the limit |
| Padding to 4 KiB | 0.07 | 0.07 |
| Durable ends | 0.14 | 0.01 |
| Inodes, at most one block for each durable write on ext4 without a journal | 0.27 | 0.15 |
| Zeros, while the journals grow | 3.4 | 0 above 32 MB/s |
| Archive | 0.57 | 0.57 |
| **Written** | 4.3; 7.7 while growing | 4.1; 3.0 while the disk is the limit |
| Read back | 0.57 | 0.57 |
| Read for a new replica of a shard | Up to 1 GiB each, less the cache | The same |

So the 7.3 was zeroing. A journal grows during its first 1.5 GiB, and whenever its release lags. A release lags when the disk is too busy for the archive and its read-back,
so the journals doubled their writes exactly then. I infer that this kept the slow state going.

## Changes

| Change | Gain alone |
|---|---|
| Above four segments a second, new ones are allocated and not zeroed. Slower journals have small commits, which gain about 100 us from written blocks | The row above. Not timed: the main job's preload fills the journals |
| A journal read keeps 512 KiB in flight, instead of a whole step of 8 MiB | Not timed |
| An object is read back in direct steps of 128 KiB | Half of the commit p99 |
| Writers compress with LZ4 while the leader's disk is busy 90% of the time | A fifth of the disk's bytes. Not timed alone on a saturated disk |

`main.toml` for 10 s on an idle VM with 32 Zen 3 vCPUs and a fast disk; single runs of 7cf4383e with switches, in ms. The floors were 0.4 to 0.6 for reads and 0.9 to 1.1 for commits.

| Read-back | Commit p50; p99 | Journal write p99 | Split read p99 |
|---|---|---|---|
| One buffered read of 9 MB | 1.39; 5.89 | 3.5 | 1.49 |
| The same again | 1.44; 5.5 | 3.2 | 1.74 |
| None, for comparison | 1.31; 2.72 | 1.2 | 1.58 |
| **Consecutive steps** | 1.31; 2.88 | 1.5 | 1.55 |
| Steps that the device's budget paces | 1.36; 3.68 | 1.8 | 1.34 |
| Consecutive steps, and always compressed: 465 MB/s on the disk instead of 599 | 1.58; 4.22 | 2.1 | 1.68 |

Steps had been tried before, and gained nothing. That was on a saturated disk, where only fewer bytes can help.

## Compression, and two wrong guesses

- I estimated that LZ4 would break even on a fast disk. It adds 0.2 ms to each commit, so it is on only while the disk is the limit. On the client's event loop it also raised the read p50 from 0.21 to 0.49 ms; it now has another thread.
- The first detector had windows of 100 ms and a lower threshold for staying on. One stall in 2 s then kept it on after the preload. It now needs 500 ms at 90%, which was not measured again.

zstd gains nothing on LZ4 frames, so the archive would have grown from 0.58 to 0.71, and for pgbench from 0.36 to 0.52. An upload therefore decompresses first. A journal that repairs
an entry from the archive compresses it again and compares the CRC. If another version of LZ4 gives other bytes, the journal drops that archived entry, as it does without any copy.

## The archiver behind the cache

On a slow shared disk the preload outran the archiver. It then read the journal at full speed, 170 to 410 MB/s with its read-backs, and commits took 34 ms at p50 for a whole run of 10 s.

| Option | Outcome |
|---|---|
| Pace it at 1.25 times the log's rate | Not built. A backlog of 2 GB would then cause reads for a minute |
| Upload the cached entries first | Not built. The archived index would need gaps |
| **Appends wait while it lags by half of the cache** | Chosen, if the archive shares a disk that is the limit, and has advanced within 1 s. So a slow or failed remote store delays nothing. Only the simulator shows the effect: no journal read |

## Not done

- **The cache of 512 MiB stays.** With it the archiver read nothing from a journal in [three runs](read-back-on-one-disk.md#options). It still does after an outage of the store or a restart, which only a stopped writer could avoid;
  `log_archive_uncached_bytes_total` counts that. A cache that keeps only what the archiver and the subscribers need would save memory, but the new replica after a split would read 450 MB more from the disk.
- **The reads of 0.5 to 1.1 s are still unexplained.** Their runs had allocated segments, and so had doubled their writes. A catch-up cursor may also wait 1 s for a slower one. Neither is confirmed.
- Avoiding the inode's write gains a bare writer 30 us, and depends on the file system.
- **Frames are still sent only at the commit.** In these runs the slowest reads of the splitting shard waited 0.14 ms for their LSN, and 0.8 ms for the shard's loop.
