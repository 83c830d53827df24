# Stripe size

## Problem

A stripe is a run of pages that stays on one shard, by default 2,048 (16 MiB). Small stripes balance the
shards and let a split divide a hot range. Large ones keep scans, FSM leaves and barriers on few shards. The
size is an option of each database, so every side of this comparison is in the product, and none is removed.

## Measurements

`python3 -m bench.stripe_size` (commit c8ca36f), 8 shards, single runs, on an overloaded VM with 32 AMD EPYC
vCPUs. The 410 MiB runs had two reserved CPUs, and their logs are identical. The 1 GiB runs fell behind their
rates, so only their balance is given. Balance is the busiest shard's deltas divided by the mean.

| Workload | Stripe, pages | Balance at 410 MiB | Balance at 1 GiB | Pieces | Barriers | Shard server cores | Scan of 512 pages, p50, ms |
|---|---|---|---|---|---|---|---|
| `main` | 16 | 1.35 | 1.85 | 1,077,923 | 158 | 0.58 | 26 |
| | 256 | 2.14 | 1.90 | 1,077,857 | 92 | 0.54 | 22 |
| | 2,048 | 2.43 | 2.14 | 1,077,857 | 92 | 0.52 | 29 |
| | 16,384; 32,768 at 1 GiB | 1.90 | 2.09 | 1,077,857 | 92 | 0.41 | 13 |
| `inserts` | 16 | 1.27 | 1.22 | 1,066,405 | 0 | 0.49 | 22 |
| | 256 | 1.44 | 1.58 | 1,066,405 | 0 | 0.47 | 18 |
| | 2,048 | 1.24 | 1.47 | 1,066,405 | 0 | 0.44 | 16 |
| | 16,384; 32,768 at 1 GiB | 1.60 | 2.09 | 1,066,405 | 0 | 0.45 | 25 |

- **Pieces and size keys** do not depend on the stripe. Each fork has one size key, and received the same
  extensions. Only the barriers of tables with several stripes multiply.
- **Balance.** With uniform keys it worsens as the stripes become few. With Zipf keys it is decided by where
  the few hottest pages fall, which is luck at every size: those pages and the page of commit statuses cannot
  be divided. I expected a clear gain from 256 pages, and there is none.
- **Hot stripes.** The generator spreads popular pages at random, so these runs cannot show a hot *range*,
  such as a small busy table or the end of a growing one. There a smaller stripe lets a split help, and the
  default leaves only [read replicas](automatic-split.md).
- **Scans.** Each case has 20 of them, and the machine's noise exceeds any trend. A request has the same limit of
  pages at every stripe size; only a stripe below that limit scatters its keys.
- **CPU time** is 11% higher with 16 pages than with 2,048, on both workloads.

## Decision

The default stays 2,048. Only 16 pages balanced consistently better, for 11% more CPU time and with the heap
pages of every FSM leaf on all shards. The imbalance of 2,048 pages belongs to small databases: one of 100 GiB
has 6,400 stripes. Use `--stripe-size` of 16 to 256 for a small database that needs all its shards.
