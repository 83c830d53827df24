# Compressed against raw layers and archive

## Problem

The main job wrote 1.1 GB/s to the disk of its three journals, more than half of it layers and archive
([read-latency.md](read-latency.md#roofline)). A nearly empty imported page took 8 KB. A cold read has
about 16 µs of CPU in all, so it cannot decode much.

All figures are from a VM with 32 AMD EPYC vCPUs and a load average of 50 to 260. They are bytes and CPU
times; latencies meant nothing. The generator's data was not changed: a row is one third each of random
bytes, text of 16 letters, and blanks.

## Layers

`compression_benchmark` on layers that the earlier format wrote, single runs. *pgbench* is a base
backup of 494 MB and 503 MB of WAL without full-page images; *generator* is the main job at a quarter of
its size, with its preload.

| Data | Format | MB | Bytes per piece | Encoding, CPU s | CRC and decoding of a block, µs |
|---|---|---|---|---|---|
| pgbench | Version 1 | 823 | 98 | | |
| | Structural savings alone | 802 | 96 | 1.08 | 0.53 |
| | With LZ4 | 279 | 33 | 1.14 | 2.12 |
| | With zstd, level 1 | 183 | 22 | 2.74 | 9.05 |
| Generator | Version 1 | 1,446 | 237 | | |
| | Structural savings alone | 1,431 | 234 | 1.08 | 0.47 |
| | With LZ4 | 1,011 | 166 | 2.77 | 1.82 |
| | With zstd, level 1 | 854 | 140 | 7.21 | 9.72 |

The index is 5.4 and 10.2 MB of these. `storage_benchmark --page-count 100000 --ingest-seconds 4
--cold-read-count 64000` with each codec, alternately, reading 1.26 blocks a page from the kernel's cache:

| Codec | Loop CPU per cold read, µs | Cached read, µs |
|---|---|---|
| None | 16.4, 14.6, 13.5 | 2.8, 2.7, 2.7 |
| LZ4 | 13.6, 14.5, 18.8 | 2.7, 2.4, 3.4 |
| zstd | 21.3, 20.8, 31.5 | 2.4, 2.3, 3.5 |

**LZ4 is the default.** Its cost in a cold read is within the noise, probably because fewer bytes are
copied from the kernel. zstd adds about 7 µs, half of a read, for 16 to 34% fewer bytes. The page cache
holds whole pages, so no codec affects a cached read. All three remain as `--layer-compression`: zstd is
right where stored bytes cost more than cold reads.

- **Wrong guess: structural savings.** I expected the repeated digest, the relative LSNs and the page
  holes to matter. Together they give 1 to 3%, because version 1 already omitted repeated keys and these
  pages are full. They were not measured separately. I left the block tags inside deltas to LZ4.
- **Holes matter for empty pages.** 50,000 imported pages with 8 random bytes each take 29 bytes a page,
  index and filter included, instead of 8 KB. LZ4 alone would leave each page a block and an index entry
  of its own, since blocks are cut before compression to bound the cost of decoding one.
- A leaf of 128 such blocks would have a filter of tens of KB, so a leaf now also ends at 2,048 keys.
- **No version switch in readers.** A frame starts with a byte that would be a barrier in version 1,
  where no data block has one. The manifest's version rose only to keep old programs away from new layers.
- Three tests depended on raw sizes: one damaged every 500th byte and now missed its entry, one needed
  layers of several chunks, and one a minimum of stored bytes. `storage_benchmark` imported empty pages,
  which would have made its cold reads far too cheap; its pages are now full.

## Archive

The `lz4` and `zstd` programs on two archive objects, in blocks of 100 KB like the main job's entries:

| Codec | pgbench: size, MB/s in, MB/s out | Generator |
|---|---|---|
| LZ4 | 0.52, 544, 3,659 | 0.66, 667, 3,537 |
| zstd `--fast=1` | 0.39, 264, 619 | 0.59, 352, 1,128 |
| zstd, level 1 | 0.36, 251, 614 | 0.53, 244, 863 |

**zstd is the default**, because the archive is kept for the whole retention window and is rarely read.
It costs about half a background core at 120 MB/s: the log servers used 13.4 to 16.9 CPU seconds for 0.9 GB,
against 8.8 to 10.2 ([layer-writes.md](layer-writes.md)). LZ4 would cost 0.2 cores, and is the better choice
if CPU is short. Each entry is its own frame, so a damaged byte still loses one entry only; entries of a
few hundred bytes gain little.
