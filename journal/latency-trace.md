# A permanent trace of the latency tail

## Problem

Two investigations of the main job's tail each built a temporary trace and removed it. In between, three steps of several milliseconds reached the serving loops unnoticed.

## Decision

| Part | Why this form |
|---|---|
| `base/trace.h`: fixed records in one mapped file for each thread | A disabled probe is one branch. The records outlast a kill. It is off by default because each loop takes 96 MiB |
| `bench/latency_trace.py` joins them by LSN and block | No message needs a trace ID. Concurrent reads of one block number at one LSN can be confused |
| `loop_step_seconds` | Always on; one more reading of the clock for each wakeup |
| `base/step_budget.h` and `step_budget_test.cc` | Counts checksummed, compressed and decompressed bytes, because every large buffer passes one of those. It misses plain copies and redo |

I did not measure the cost of the trace or of the metric alone. Seconds under `perf` often have twice the p99.

The budget of 1 MiB holds through flushes, merges and a split. It found two longer steps, which are exceptions of up to 4 MiB: a shard ingests a whole catch-up frame, and a leader checksums a whole batch for a lagging follower.
The test has one unpartitioned shard, and does not turn on the cache of newest versions.

## Failures

- The first two profiles were empty, and two later ones: `perf` ran out of descriptors, then recorded no times with `--per-thread`, and then, I presume, lost a worker of io_uring while attaching.
- A restructuring dropped one probe, and the stages of reads were silently empty. No test covers the probes or the script.
- The trace files counted as resident memory, so a server with 256 MiB purged its heap constantly. The limiter now subtracts them.

[fan-out.md](fan-out.md) has what the trace found.
