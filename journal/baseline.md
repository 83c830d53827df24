# Baseline

**The baseline is commit 058c2c0.** It is the first that runs `bench/workloads/main.toml` at full scale
with the split, near the scheduled rate and without a failed read. Earlier commits completed the job
with right answers, but at 23 to 107 MB/s and often with reads that timed out; see
[read-latency.md](read-latency.md).

Measure a later version against it alternately, at least three times each, each with its own build:

```sh
build/pagestore bench --workload bench/workloads/main.toml --json
```

## Figures

An otherwise idle VM with 32 AMD EPYC vCPUs and one disk for all nodes; three alternating runs of 30 s.
No run had a wrong or failed read. Latencies are in microseconds.

| Measure | Baseline, 058c2c0 | 0c9debe |
|---|---|---|
| Log rate, MB/s | 110, 119, 120 | 120, 120, 107 |
| **Read p99 on the splitting shard** | **4,159; 2,399; 3,583** | 5,759; 2,687; 2,943 |
| Its p50 | 155, 155, 181 | 90, 96, 82 |
| Its p99.9 | 7,807; 7,423; 7,679 | 11,007; 5,375; 7,487 |
| Its maximum | 12,557; 12,641; 15,389 | 15,838; 7,268; 18,527 |
| Read p99 of all shards | 4,287; 2,687; 2,687 | 2,847; 1,839; 2,111 |
| Floor's read p99 | 379, 371, 415 | 459, 439, 391 |
| Commit p50 | 117,759; 3,295; 2,111 | 1,535; 1,327; 2,815 |
| Commit p99, ms | 2,949; 467; 46 | 975; 25; 3,637 |
| Floor's commit p99 | 663, 807, 711 | 887, 711, 647 |
| Split duration, s | 20.7, 20.7, 8.8 | 9.0, 7.5, 8.5 |
| Cores of log and shard servers | 6.0, 5.1, 5.5 | 12.1, 12.5, 11.7 |

0c9debe adds polling, routing on a second thread, backpressure by reports, pipelined catch-up and all
verification. It halves the median read, at twice the CPU time. **It shows no gain in the p99 on the
splitting shard:** the ranges overlap. The baseline's slow splits also spread that quantile over more
calm seconds.

## Version 0.1.0

The same method, with the server code of 7e50a5c, which uses TLS; the baseline has none. The first baseline run collapsed, and failed 2,175 reads.

| Measure | Baseline, 058c2c0 | 7e50a5c |
|---|---|---|
| Log rate, MB/s | 42, 120, 120 | 120, 120, 120 |
| **Read p99 on the splitting shard** | 7,274,495; 3,103; 3,487 | 1,247; 5,119; 1,791 |
| Read p99 of all shards | 12,713,983; 3,359; 3,199 | 791; 1,055; 1,183 |
| Floor's read p99 | 359, 423, 459 | 399, 447, 495 |
| Commit p99, ms | 21,234; 303; 319 | 3.2; 2.7; 6.9 |
| Split duration, s | 16.6, 5.8, 10.4 | 2.6, 2.8, 2.7 |
| Disk writes of the servers, MB/s | 360; 1,069; 1,040 | 635; 645; 643 |
| Cores of log and shard servers | 6.7, 5.5, 5.6 | 16.6, 16.7, 16.6 |

With TLS the median of the splitting shard's p99 halves, but one run is worse than two of the baseline's. Three plaintext runs directly
afterwards, not alternating, had 551, 567 and 423. The gains beyond doubt are the p99 of all shards and that of commits, for three times the CPU time.

A continuous scrub at the default rate, measured on 0c9debe, gave a read p99 of 1,823, 1,839 and 2,207 us over all shards, against 2,847,
1,839 and 2,111 us without it.
