# The read-back of the archive slowed commits on a shared disk

## Problem

[Read leases](read-leases.md), [read-backs](read-back.md) and [the verification of all images](verification-cursor.md) add no step to a commit or a read.
Yet in their first comparison with release 0.2.1 (15caa1a), commits were slower in all six pairs, although no more bytes were written.

Each series below ran on another idle VM with 32 AMD EPYC vCPUs, whose one disk held three journals and the object store. Compare only within a series. All runs have
`--seed 90417`, and none had a failed or wrong read. Rows are in the order of the runs, and times in ms. "Write" is the disk's mean write latency from `/proc/diskstats`; it and the GB include the preload.

### Series 1: 63264500 against 0.2.1, 30 s

| Workload | Program | MB/s | Split read p99; longest | Commit p50; p99 | Floors of reads; commits | Split | Cores | Steal | Write |
|---|---|---|---|---|---|---|---|---|---|
| `main` | 0.2.1 | 120 | 8.8; 12 | 4.9; 688 | 0.35; 0.88 | 67 | 17.5 | 0.02 | 0.57 |
| | New | 120 | 9.9; 21 | 22; 868 | 0.42; 0.98 | 47 | 17.0 | 0.02 | 1.03 |
| | 0.2.1 | 120 | 10; 13 | 10; 207 | 0.42; 1.0 | 115 | 17.2 | 0.01 | 0.81 |
| | New | 98 | 13; 23 | 508; 5,950 | 0.43; 0.86 | 489 | 14.7 | 2.05 | 2.42 |
| | 0.2.1 | 119 | 6.8; 12 | 8.8; 414 | 22; 1.4 | 57 | 16.9 | 0.09 | 0.97 |
| | New | 114 | 6.6; 11 | 79; 1,819 | 0.46; 1.0 | 54 | 15.7 | 0.14 | 1.66 |
| `whole_log` | 0.2.1 | 109 | 283; 449 | 4,391; 6,729 | 0.40; 0.81 | 453 | 13.2 | 0.01 | 0.66 |
| | New | 81 | 3,473; 4,117 | 6,226; 9,882 | 0.42; 0.95 | 1,120 | 11.2 | 0.01 | 0.73 |
| | 0.2.1 | 91 | 1,540; 2,313 | 2,261; 8,061 | 22; 0.91 | 430 | 11.5 | 0.01 | 0.70 |
| | New | 90 | 156; 266 | 7,799; 9,304 | 0.46; 1.2 | 496 | 10.8 | 0.17 | 1.50 |
| | 0.2.1 | 89 | 49; 58 | 8,913; 9,822 | 0.46; 1.0 | 835 | 11.4 | 0.02 | 1.25 |
| | New | 82 | 211; 269 | 9,437; 10,594 | 0.48; 1.1 | 497 | 12.2 | 0.11 | 0.91 |

The new program always ran second, on a disk that grew slower, so this alone proves no regression.

## Cause, and a wrong guess

Archive objects are written past the kernel's cache, so their read-back reaches the disk: about 70 MB/s in the main job. I guessed that its form did the harm: unpaced buffered reads of several MiB.
80c119a9 read them with direct I/O in paced steps of 128 KiB. A third program skipped the read-back, only to measure its cost.

### Series 2: e6c9ffdb and variants, `main.toml`, 20 s

| Read-back | MB/s | Split read p99; longest | Commit p50; p99 | Split | Steal | Write | Disk reads, GB |
|---|---|---|---|---|---|---|---|
| Unpaced | 103 | 49; 180 | 1,163; 2,949 | 529 | 3.11 | 2.86 | 12.1 |
| Paced | 104 | 164; 183 | 3,506; 4,260 | 281 | 1.65 | 1.97 | 12.1 |
| None | 118 | 58; 276 | 15; 512 | 48 | 0.47 | 0.71 | 1.9 |
| Paced | 77 | 72; 87 | 5,636; 8,126 | 273 | 0.05 | 3.24 | 13.8 |
| None | 125 | 12; 17 | 24; 680 | 92 | 1.21 | 1.49 | 9.3 |
| Unpaced | 114 | 46; 918 | 2,523; 3,834 | 1,695 | 0.22 | 2.33 | 18.6 |
| None | 119 | 2.5; 7.6 | 2.3; 844 | 54 | 0.06 | 0.73 | 4.4 |
| Unpaced | 94 | 34; 1,079 | 2,556; 4,653 | 1,233 | 0.02 | 2.22 | 14.4 |
| Paced | 95 | 174; 194 | 2,261; 4,444 | 231 | 0.01 | 2.57 | 11.6 |

The floors were 0.40 to 0.59 for reads, and 0.83 to 1.4 for commits. The read-back is the cause. Pacing gained no rate and raised the read p99, so 881d0b24 removed it.

The read-back is 2.7 GB, but it added about 10 GB of reads. A log server kept 64 MiB of entries in memory, which is 0.4 s of this log. Whatever lags by more reads the journal from the disk.
I infer a feedback: the read-back fills a disk that is near its limit, readers lag, and their journal reads slow it further.

## Options

32f2f8c4, on the branch `read-back-trial`, has the switches and the trace of this series.

### Series 3: `main.toml`, 20 s

| Cache, MiB | MB/s | Split read p99; longest | Commit p50; p99 | Split | Steal | Write | Journal reads; the archiver's, GB | New segments while measuring, GB | Three log servers, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 64 | 104 | 17; 25 | 516; 2,753 | 311 | 0.18 | 1.75 | 5.8; 0.4 | 1.5 | 1,856 |
| **512** | 120 | 12; 21 | 9.9; 219 | 83 | 0.85 | 0.72 | 1.1; 0 | 0 | 5,531 |
| 1,536 | 114 | 21; 34 | 74; 1,196 | 121 | 0.20 | 1.20 | 0; 0 | 0.9 | 12,443 |
| 512, compressed entries | 120 | 19; 31 | 73; 631 | 53 | 0.06 | 1.02 | 1.1; 0 | 0 | 4,041 |
| 1,536 | 113 | 9.1; 15 | 10; 1,753 | 73 | 0.16 | 0.81 | 0; 0 | 0.1 | 12,779 |
| 64 | 121 | 128; 150 | 516; 1,950 | 213 | 0.19 | 1.47 | 8.0; 1.5 | 0.3 | 1,708 |
| 512, compressed entries | 120 | 5.8; 11 | 11; 203 | 54 | 0.06 | 0.72 | 0; 0 | 0 | 4,077 |
| **512** | 120 | 3.2; 10 | 3.6; 336 | 45 | 0.15 | 0.69 | 1.6; 0 | 0.4 | 5,106 |
| 512, compressed entries | 119 | 18; 27 | 122; 455 | 171 | 1.23 | 1.07 | 0.2; 0 | 0 | 4,254 |
| 1,536 | 120 | 4.0; 12 | 3.7; 143 | 63 | 0.19 | 0.72 | 0; 0 | 0 | 12,355 |
| **512** | 119 | 15; 1,083 | 58; 487 | 88 | 0.16 | 1.61 | 2.1; 0 | 0.4 | 5,216 |
| 64 | 120 | 2.5; 6.1 | 3.0; 233 | 59 | 0.12 | 0.76 | 6.1; 3.6 | 0 | 1,834 |

The floors were 0.38 to 0.51 for reads, and 0.80 to 1.2 for commits.

- **512 MiB is chosen.** It removes three quarters of the journal reads, and its worst commit p99 is the lowest. With three runs that is weak evidence: one run with 64 MiB was as good.
- 1,536 MiB removes all journal reads, but missed the rate twice. So those reads are not the only cause of the slow state.
- Compression writes a fifth fewer bytes, and gained no latency.
- Two more guesses were wrong. Followers do not repeat the leader's read-back: none of their requests failed, and fewer bytes were read back than archived. And in the two slow runs, the archiver made under a fifth of the journal reads; the rest is presumably the catch-up of shards.
- Not built: writing the archive through the kernel's cache. The read-back would then check memory instead of the disk.

### Series 4: 512 MiB against 0.2.1, 30 s

[The manual](../docs/performance.md#main-job) has all twelve runs of a0bdefd2; this time the new program ran first. It held 120 MB/s in each run of `main.toml`.
That VM's disk was three times as fast (0.24 ms), so the series shows no regression beyond the spread on such a disk, and does not show parity on a slow one.

## The cost of each fix

| Fix | Cost |
|---|---|
| Read-back of the archive | 0.6 bytes read from the object store for each byte of log. Series 2 has its effect on a saturated disk. A store on another device was not measured |
| The larger cache | 1.2 GiB for each busy log worker, 2.6 times the added entries, presumably because they pin larger buffers. The cache stays within 1/16 of the budget, so workers with up to 1 GiB are unchanged |
| Read leases | Not measured alone. The median read of `main.toml` in series 4 took 0.20 ms with and without them, in the runs without steal |
| Read-back of layers | Not exercised: these workloads release no log |
| Verification of all images | Not exercised: they have no checkpoints. [Its entry](verification-cursor.md#cost) has the CPU time |

## What remains

A run of the main job writes 40 GB to one disk, so any added I/O can start the slow state. The longest read of all shards took 0.5 to 1.1 s in 6 of the 24 runs of `main.toml`
with the read-back, two of them with the larger cache, and in none of the 9 without it. All six had a mean disk write above 1 ms, like only one of the nine. The cause is unknown.

[device-bytes.md](device-bytes.md) continues this.
