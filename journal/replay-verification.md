# Verifying replay within 10% of throughput

## Problem

A read checked only the after digest of its last record. Stock WAL has no digests, a page that
nobody read was never checked, and a piece that the router drops takes its digest with it. An alarm
makes a page unreadable, so none may be false.

## What a check costs

Medians of `measure_detection`, with two clock reads in each, on a VM with 32 AMD EPYC vCPUs and a
load average of 25 to 75. Redo of one piece takes 70 to 160 ns in the same runs.

| Check | Time | Frequency |
|---|---|---|
| After digest | 280 ns | Once for each replay |
| Before digest | 320 to 400 ns | At the start of a replay, and for the next record |
| Link between two digests | A comparison of two integers | Each piece |
| Previous `pd_lsn` | 0.2 to 0.5 µs; 0.5 to 0.7 with LZ4; 2 to 5 with pglz | Each ordinary image |
| Hint image | 1.2 to 2 µs; 3.6 to 6 with pglz | Each `FPI_FOR_HINT` |
| Verification image | 1.6 to 1.8 µs with LZ4 | The last record of a replay |

Both digests for every piece would make replay about five times slower, so I did not build that into
reads. A replay instead compares each before digest with the previous after digest, which finds a
missing piece, and computes digests only at its two ends. That misses an error which a later record
overwrites, but a read of the version in between has the wrong record as its last.

Shares of a shard server's CPU samples, `perf record -g`, one 5 s profile of each scenario below.
The checksum routine has no frame pointer, so some of its samples miss their caller and the first
three rows are lower bounds.

| Part | Ingest, digests | Ingest, images | Reads |
|---|---|---|---|
| After evidence | 0.09% | 0.02% | 1.2% |
| Before evidence | 0.1% | 0% | 0.8% |
| Search for the next piece | 0% | 0.07% | 0.03% |
| Background verifier, replay on the pool | 1.3% | 1.3% | 1.1% |
| Background verifier, on the event loop | 0.2% | 0.5% | 0.2% |
| Auditor | 0.09% | 0.09% | 0.08% |

The first verifier checked all evidence of every piece of its samples, and its replay took 4.9%, 0.8%
and 2.8%. It now replays as a read does, and checks piece by piece only to locate a failure.

## All checks together

```sh
make build TARGET=pagestore
make build TARGET=pagestore BUILD_DIRECTORY=build-unverified \
  CMAKE_OPTIONS=-DPAGESTORE_WITHOUT_VERIFICATION=ON
python3 bench/verification_cost.py build/pagestore build-unverified/pagestore \
  --round-count 5 --duration-seconds 8
```

The second build has no checks of evidence, no verifier and no auditor. It still stores the digests,
compares their links in merges, and checks every CRC. The scale is small: one shard worker, 256 MiB,
and a fixed rate that takes well under one core. The figures are CPU time of the shard server,
not saturated throughput. Five alternating pairs, load average 18 to 26:

| Scenario | With, median | Without, median | Without / with, each pair | Median |
|---|---|---|---|---|
| 30 MB/s with digests, per record | 1,442 ns | 1,404 ns | 0.97, 0.95, 0.95, 1.04, 1.01 | 0.97 |
| 30 MB/s with images and no digests, per record | 2,513 ns | 2,324 ns | 0.92, 0.89, 0.93, 0.94, 0.87 | 0.92 |
| 20,000 reads/s and 2 MB/s, per read | 18.7 µs | 18.2 µs | 0.91, 0.98, 0.87, 0.97, 1.00 | 0.97 |

The medians meet 0.90, and three of the fifteen pairs do not. The verifier has a fixed rate, so I
expect its share to fall on a busier worker, but I did not measure that, nor the effect on read p99.

Two earlier series, at load averages of 60 to 230, gave ratios from 0.55 to 1.38 and told nothing. A
profile of one pair showed why: the thread that prefaults the heap had 2,034 samples in one run and 24
in the other, nearly all in the kernel's zeroing of pages. The script now excludes that thread.

## False alarms

The checks raise none on 2.8 million pieces of stock WAL in `tests/oracle/test_evidence.py`. These
cases needed a rule:

- **Hints without images.** With checksums and `full_page_writes` off, `FPI_FOR_HINT` advances
  `pd_lsn` on the primary and not in replay. The next image, which any base backup causes, then looks
  like a missed record. I found this by reasoning; with the rule removed, the test for it fails. A
  piece cannot know the log's past, so the WAL cursor carries a flag, which images store. Ignoring
  `pd_lsn` under hint logging would have been simpler, but wrong once `wal_log_hints` is turned off.
- **The direction of `pd_lsn`.** Two backends can log hint images of one page at once, and only one
  sets `pd_lsn`. Only a primary that is ahead of replay is an alarm. This too is reasoning.
- **Base backups.** A copied page can be torn or newer than the log. `consistent_lsn` is unknown for
  a backup without a manifest, so a value instead remembers that it derives from an import.
- **The one that I missed.** Four of the first 200 simulation seeds quarantined a VM page. Their base
  backup was taken during the generator's preload, and held a page whose first logged image, with the
  before digest of an empty page, came later. I had assumed that only stock evidence needed the
  import rule. 2,500 seeds pass with the fix.
- **Barriers.** A merge sees unlinked digests across a truncation. It therefore only names suspects,
  and the verifier, which replays them as a read does, decides.

## The auditor

Replaying a page from its last image would need an index of the log by key, which is the router's
job. The auditor instead starts from the cluster's own pages at the start of a window, and needs only
that window. The price is that it confirms an older error instead of finding it. It reuses the
reference replayer with a filter on pages, and compares FSM leaves by slot, because a whole leaf
depends on up to 4,069 heap pages. A complete pass over the SQL workloads compared 24,544 pages,
19,360 FSM slots and 1,881 sizes in 1.0 s.

I expected digests to detect every dropped VM clear. In one test 2 of 184 went undetected, because
a truncation cleared the bit before the page's next record. The measurement also corrected my idea of
stock WAL: redo's own bounds checks find 70% of skipped deltas and 90% of doubled ones, far more than
the images do, while a wrong byte is invisible without hint logging
([rates](../tools/detection/rates.md)).
