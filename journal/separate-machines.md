# The main job and the fleet at full size, on separate machines: the starting point

Commit ef6f69b9, which is release 0.4.0, with a prototype of `tools/deployment`; [benchmark-tools.md](benchmark-tools.md) has what changed since. All figures are measured unless marked. Every answer was checked: **none of 121 million was wrong.**

## Questions

1. With a disk and a link for each node, and data eight times the memory, does the main job hold 120 MB/s, and where does its time go? One machine cannot say, because its nodes share a disk.
2. Do 50 shard servers carry 30,000 databases, 1 GB/s and 500,000 reads/s at once, and through the loss of a server and of a zone? That had never been run.

**The machines.** AMD EPYC VMs, each with its own virtual disk: 1.2 to 3.3 GB/s, and 0.15 to 0.43 ms for a durable write of 96 KB. Their network is a tunnel that uses their own cores,
with round trips of about 2 ms and 114 to 414 MB/s on one connection. That is a tenth of a data center's, so it magnifies every byte and message. Speeds vary between runs, and by a factor of 2 between VMs.
The shard servers of part 1 lost 1.4 to 2.4 of their 8 cores to steal. The object store is a stand-in with 20 ms for each request. Nodes use TLS; etcd and the store do not.

## 1. The main job

Three log servers, four shard servers and one generator with 8 cores each, and six store hosts. Times are p50 / p99 in ms.
**Limits,** measured with bare servers on the same hosts before the runs: a commit at the full rate 4.0 / 9.7; a read at 5,000/s on each shard host 1.6 to 3.7 / 5.2 to 62.

| Run | Log MB/s | Commits | Reads | Splitting shard's p99 | Split, ms | Failed reads |
|---|---|---|---|---|---|---|
| `main.toml` | 96 | 6,420 / 7,512 | 17 / 778 | 211 | 119 | 0 |
| | 120 | 158 / 2,753 | 34 / 6,160 | 492 | 105 | **2,290** |
| | 120 | 12 / 582 | 10 / 393 | 211 | 166 | 0 |
| `whole_log.toml` | 81 | 12,200 / 12,680 | 934 / 10,220 | 1,835 | 492 | **82,398** |
| | 84 | 8,650 / 11,800 | 2,880 / 11,140 | 11,272 | 152 | **316,245** |
| `full_size.toml`: 24 GiB on 3 GiB of memory, 120 s | **49** | 34,600 / 73,400 | 8.1 / 1,442 | 32 | 165 | 0 |
| A rising log with 2,000 reads/s: at 120 MB/s | 120 | 5.6 / 12 | 5.1 / 32 | | | 0 |
| The same, at 180 to 300 MB/s offered | **119 to 154** | 119 to 287 / 336 to 483 | 7.5 to 29 / 80 to 426 | | | 0 |

The last two rows have medians of the seconds' quantiles. In `whole_log.toml` one host must send 164 MB/s of replies, which is near its link's limit even without other traffic.

**Where the time went,** in the best run of `main.toml`. Each figure is the median host's, then the busiest's.

| | Loops busy | Disk busy | Sent, MB/s | Waiting for |
|---|---|---|---|---|
| Log servers, 2 loops each | 0.51; 0.66 of one loop | 35; 37% | 153; 177 | Shards: the leader throttled the writer for 13% of the time, and for 53 to 69% in the three slower runs that were examined |
| Shard servers, 4 loops each | 1.7; 1.9 loops | 14; 16% | 93; 179 | Their link, and the log: a fifth of the reads waited for their LSN |

**Why the last were last.** One shard server had 46% of the reads and the fullest link. Its replicas reported a saturated loop for 15% of that run, and those of the busiest server for 74 and 89% of two slower runs, to which steal contributes.
The other loops and all disks had room, so the machines mostly waited for that one, and the coordination made it worse:

- **The cluster sends 7.7 bytes for each byte of log,** apart from the replies to reads. Three compressed copies, two streams of pieces, the archive and the layers need about 4.8, or 6 with the archive's read-back and a warm replica's copy of each layer (calculated).
- **It adds work when it is overloaded.** Load makes the controller add warm replicas, partitions and migrations at the peak. Their copies of layers took 100 to 174 MB/s from the hosts that served the reads, and
  their catch-ups routed 130 to 308 MB/s in 2.5 to 2.7 passes. No priority on a link separates that from replies and appends. The migrations of all four later runs were still unfinished at their end.
- **The leader's delegation oscillates:** 14 changes in the first run, and 51 in the next four.
- **A lagging shard stalls commits** although the log's disks and loops are idle, so the commit tail is the shards' tail.

**Data larger than memory is no artefact of a shared disk.** With a disk for each server, `full_size.toml` still reached 49 MB/s, and fell to 6 to 10 MB/s for its last 24 s.
For 10 to 90 s, with 67 MB/s of entries, the four shard servers together had, in MB/s:

| Written | Flush 41, compaction 86, **newest-version cache 230**, copies from peers 148; the disks wrote 512 |
|---|---|
| Read | **Merges and cache builds 284**, single keys 142, **checks before uploads 128**, the cache 78; the disks read 958 |

Their disks were 52% busy, and their loops 58%. Secondaries dropped their tails 78 times, and each drop started a catch-up. Servers held 186 layers each. The log was throttled for 69% of the time, and 92% at the end.
This run began at once after a load of 21 GB at 235 MB/s, so it includes that load's compactions and the first builds of the cache.

**PostgreSQL 17 on a compute,** against stock PostgreSQL with `ANY 1` of two standbys on the log servers' hosts. Scale 300, in that order and not alternating:

| | Compute | Stock | Ratio of speeds |
|---|---|---|---|
| `tpcb-like`, 1 client, transactions/s | 206; 188 | 380; 444 | 0.48 |
| The same, 64 clients | 3,057; 2,681 | 5,710; 6,745 | 0.46 |
| Warm `select-only`, 32 clients | 109,714; 85,766 | 150,988; 132,697 | 0.69 |
| `pgbench -i`, s | 58 | 38 | 0.65 |
| Cold scan of 3.9 GB, s | 22.7, which is 170 MB/s | 2.0 from its local disk | 0.09 |

A commit takes two round trips, through the leader, and stock's takes one. Neon's compute sends to all three replicas. Nothing here puts a leader in its writer's zone.

## 2. The fleet

50 shard servers and 30 log servers with 4 cores and 2 workers each, three controllers with etcd, 24 store hosts and 48 generator hosts, in three zones. The data, 39 GB, fits in memory.

**Creation** of 30,000 databases with 240,384 shards took 413 s; half, 90% and all of the generators had finished after 413.0, 413.4 and 413.9 s. Each took 11 requests to the store.
The rate was 38 to 100 a second, and the limit was the CPU of the first controller's host, whose etcd member gets every node's requests. The store's latency was 0 for that controller in the last 290 s.

| `fleet_target.toml`, one run; medians of the seconds' quantiles, ms | Reads | Commits | Failed reads |
|---|---|---|---|
| 273 MB/s and 141,000 reads/s | 3.5 / 50 to 70 | 25 / 102 to 143 | 0 |
| 517 MB/s and 261,000 reads/s | 6 / 121 to 199 | 44 / 274 to 418 | 0 |
| 766 MB/s and 381,000 reads/s | 15 to 39 / 827 to 2,818 | 91 to 121 / 967 to 2,785 | 0 |
| **The target:** 876 to 1,007 MB/s and 477,000 to 497,000 reads/s | 26 to 113 / 2,064 to 21,500 | 168 to 283 / 2,097 to 14,020 | **105,947** |

At the target the generators were short of CPU too: the p99 of their own delay was 7.4 s over the run. The servers' own mean was 113 ms for a read and 370 ms for an append.

| Where the time went | A quarter of the target | The target |
|---|---|---|
| Log loops busy, of 60; time for each append | **40; 1.4 ms** | 52; 1.9 ms |
| Shard loops busy, of 100 | **51** | 87; the p90 host 97% |
| The controller's one loop busy, by the clock; its process's cores | 47%; 0.44 | 92%; 0.59 |
| Early frames for each append | 7.2 | 5.8 |
| Publications; etcd requests, each second | 34; 1,900 | 457; 2,700 |
| PUT, COPY and LIST requests each second | 700 | **5,300**. At $0.005 for 1,000, that rate would cost $69,000 a month; `deploy/sizing.md` has $4,200 |

The loops' time includes preemption on hosts that were 65 to 75% busy. The publications and requests include a backlog of one flush for each idle shard, so they are not a steady state.
The counter of catch-up bytes is omitted, because it adds 16.8 MB for each replay from LSN 0.
**The cost follows the number of shards and messages, and not the work:** four times the bytes, with as many appends, added only a third to the log loops.
In a profile at half of the target, a log server spent 34% in system calls and 6% in routing, and a shard server 30% in system calls, 9% in ingest and 4% in redo. Delegation changed 13,012 times by the end of the first run, and streams moved 113 to 810 times a second.

| `fleet_faults.toml`, half of the target, one run | Failed reads | Longest read; commit, s |
|---|---|---|
| No fault | 0 | 2.2; 3.3 |
| A shard server is killed, and restarts 20 s later | 0 | **11.6**; 4.1 |
| A log server, likewise | 0 | 1.2; 2.6 |
| Around a graceful restart of a shard server | 0 | **18.3**; 3.9 |
| **One zone is cut off for 55 s** | **2,086,082** | 33; 72 |
| **The 50 s after it returns** | **1,548,058** | 33; 58 |

**The cluster did not recover from the zone's loss,** during it or by the end of the run, and 622 of 3,000 writers gave up, although two replicas of their logs were running.

- Clients of active databases still called the lost zone after 30 s. The controller made 89 appointments and 573 changes of a primary each second, and then 35 and 178, but it served idle databases first.
- The loops were 67 to 77% busy before the fault, so two zones had no spare capacity for the load and the catch-ups.
- Healthy servers were then suspected about once a second, etcd requests timed out at 1.5 s, and 259 migrations were abandoned.

## Not measured

A real network or S3, a fleet with data larger than memory, databases at 120 MB/s within the fleet, power loss, and any run longer than five minutes.
