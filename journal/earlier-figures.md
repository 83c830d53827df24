# Figures of earlier code

These measurements stood in the manual until release 0.3.0. None is of that release's final code: they are of release 0.2.0, without partitions, unless they name another
version, and "present" means commit 271b3e46. The machines are those of [docs/performance.md](../docs/performance.md) unless stated.

## Compute

```sh
export PYTHONPATH=clients/python
/usr/bin/python3 -m bench.compute_failover
/usr/bin/python3 -m bench.compute_speed --seconds 5
```

The first script is the main job with PostgreSQL as its client: 16 clients of `tpcb-like` and a bulk load, on a database of 2,250 MiB with a cache of 256 MiB. It keeps dropping
the kernel's cache of the tables, and turns automatic splits off. One run of code between release 0.2.1 and a11b5e12, with 1.1 s of steal and a mean disk write of 0.14 ms. Each phase lasts about 5 s.

| Phase | WAL, MB/s | Transactions/s | Their p99; longest, ms |
|---|---|---|---|
| No fault | 105 | 522 | 98; 189 |
| The hot shard splits | 119 | 471 | 90; 105 |
| A shard server is killed | 109 | 433 | 92; 141 |
| The log's leader is killed | 114 | 463 | 101; 154 |

No transaction failed. The compute was then killed under load, and its directories deleted. Its successor had every acknowledged commit, and `pg_amcheck` and `verify` passed.

The second script compares a compute with stock PostgreSQL on a local directory, and with the peer of equal durability: `ANY 1` of two synchronous standbys. The cluster or the standbys
have 16 CPUs, and the primary and pgbench the other 16. Three alternating runs with 1 GB and 128 MB of shared buffers, at commit 26770488, whose log servers cached 64 MiB. They had 7, 1 and 115 s of steal
in about 160 s, and mean disk writes of 0.70, 0.95 and 1.1 ms.

| Measure | Compute | Local directory | Peer | Target | Met |
|---|---|---|---|---|---|
| First query after a kill, s | 0.23; 0.26; 0.34 | | | 0.3 | In two runs |
| Cached `select-only`, 8 clients, 1,000/s | 46.6; 47.4; 29.2 | 49.8; 54.0; 52.4 | 47.8; 46.3; 51.0 | 0.9 times local | In one: 0.94; 0.88; 0.56 |
| Its p99, ms | 0.25; 0.26; 0.97 | 0.22; 0.20; 0.19 | 0.22; 0.26; 0.22 | | |
| `tpcb-like`, 1 client, 1/s | 723; 753; 478 | 838; 860; 992 | 669; 769; 524 | The peer | In one: 1.08; 0.98; 0.91 |
| Its p99, ms | 2.7; 2.3; 5.4 | 1.8; 1.6; 1.5 | 2.3; 2.2; 4.3 | | |
| `tpcb-like`, 32 clients, 1/s | 7,155; 7,297; 3,092 | 12,142; 12,121; 12,171 | 5,974; 7,952; 2,613 | The peer | In two: 1.20; 0.92; 1.18 |
| Its p99, ms | 11; 10; 28 | 9.5; 10; 9.4 | 23; 22; 44 | | |

One present run with `--seconds 3`, 0.9 s of steal and a mean disk write of 1.0 ms:

| Measure | Compute | Peer | Target | Met |
|---|---|---|---|---|
| Cold scan, MB/s | 455 | 3,026 | 500 | **No** |
| Bulk load of 8 times the cache in one transaction, MB/s of WAL | 127 | 202 | 120 | Yes |
| Random updates, 32 clients, 1/s | 13,200 | 11,534 | | |
| Replica lag: p50; p99, ms | 0.6; 4.8 | 0.3; 2.7 | | |
| Cache miss: p50, ms | 0.24 | | | |

Not measured on an idle machine: the first query with 20 GB (`--scale 1340`) or 10,000 tables (`--extra-tables`).

## 360 MB/s and a light load

`whole_log_360.toml` **misses** its target: one present run held 206 MB/s of 360, at a read p99 of 25 ms and a commit p99 of 16 s, with 0.11 cores of steal and disk writes of 1.4 ms.

With `main.toml --scale 0.01` the servers use 2.4 cores (one short run of earlier code); the target of 0.5 is missed.

## Variants of the whole log on one shard

This table has one run of each `whole_log_NAME.toml` at commit 3011ca9, before release 0.2.0; no read failed.

| Name | Steal, cores | MB/s | Read p99; longest, ms | Commit p99, ms | Target | Met |
|---|---|---|---|---|---|---|
| `no_split` | 0.03 | 106 | 82; 163 | 2,490 | 120 MB/s, p99 of 0.9 ms | No |
| `double_split` | 8.8 | 88 | 99; 568 | 9,584 | 200 MB/s, p99 of 2 ms | No |
| `killed_at_cutover` | 0.04 | 81 | 2,720; 2,806 | 4,749 | Longest read 50 ms | No |
| `killed_after_cutover` | 0.04 | 92 | 2,163; 2,391 | 5,014 | Longest read 50 ms | No |
| `without_replica` | 5.3 | 56 | 3,539; 3,739 | 9,061 | Longest read 3 s, no commit stall | No |
| `cut_from_leader` | 3.7 | 132, with a backlog | 508; 629 | 1,360 | Longest read 1 s | Yes |
| `cut_from_log` | 0.02 | 120 | 2,163; 2,410 | 1,457 | Longest read 3 s | Yes |

With the layers in memory and 1 GiB of pages, `whole_log_journal_disk.toml` has a split read p99 of 2.5 to 3.5 ms in [short runs of earlier code](fan-out.md), where the target is the floor.

## Steady state

`steady.toml` with `--duration 120`: the main job with a retention window of 30 s. One run, with 0.65 cores of steal, held 120 MB/s without a failed read.
Its split took 42 ms. The full ten minutes are not measured.

| ms | p50 | p99 | p99.9 | Longest | Floor; concurrent floor |
|---|---|---|---|---|---|
| Reads | 0.24 | 8.0 | 15 | 41 | 0.49; 10 |
| Reads of the splitting shard | | 16 | 35 | 40 | |
| Commits | 2.1 | 59 | 119 | 156 | 1.2; 24 |

| Maximum in the 20 s up to second | 20 | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|---|
| Layers, MiB | 4,842 | 7,182 | 8,019 | 9,401 | 10,435 | 9,187 |
| Archive, MiB | 3,384 | 3,171 | 2,608 | 2,369 | 2,382 | 2,330 |
| Shard servers' memory, of 32,768 MiB | 5,335 | 6,473 | 6,987 | 7,862 | 8,128 | 8,721 |

**The latency targets are missed**, and the shard servers' memory was still growing. Shards wrote 2.0 times the log's bytes, and the servers used 13.3 cores.

## Storage counts

The counts of one shard, from the simulator, before the cache of newest versions:

| Workload | Misses for each read | Blocks for each miss (target 1.5) | Background blocks for each read | Write amplification (target 4) |
|---|---|---|---|---|
| `larger_than_memory.toml` | 0.44 | 5.3 | 0.50 | 1.8 |
| `larger_than_memory_hot_page.toml` | 0.48 | 1.4 | 0.42 | 3.0 |
| `larger_than_memory_images.toml` | 0.92 | 5.7 | 0.47 | 3.2 |

[journal/cold-reads.md](cold-reads.md) has the roofline and the bottlenecks.

## Fleet of release 0.2.1

Three runs of `fleet.toml` with the default cluster of release 0.2.1, alternating with 0.2.0. All held 38 to 39 MB/s, with at most 0.3 cores of steal.

| Measure | Release 0.2.1 | Release 0.2.0 |
|---|---|---|
| Failed reads | 0 | 714,244; 578,532; 782,209 |
| Read p99, ms (floor 0.60-0.79) | 4.7; 3.0; 4.2 | 31,000, the timeout |
| Commit p99, ms (floor 1.3-1.7) | 37; 17; 27 | 2,490; 2,818; 1,507 |

**`fleet-restart.toml` [fails](bugs/bug-dense-restart-fails-reads.md):** in one run at commit a4a777bc, 51 reads failed, appends timed out, and the commit p99 was 26 s.
[deploy/sizing.md](../deploy/sizing.md) has a run on 50 shard servers with files in memory.

## Reads of one server

```sh
/usr/bin/python3 -m bench.reads cached   # or cold, scan
```

[bench/reads/README.md](../bench/reads/README.md) defines the loads. One invocation each, without a failed read; a range covers its three runs, and a ratio is of medians.
**All targets are missed.**

| Measure | Result | Peer or floor | Target |
|---|---|---|---|
| Cached reads per core, 192 in flight | 95,000 to 101,000/s, p99 2.8 to 3.6 ms | 1.2 times Valkey with TLS; 2.1 times PostgreSQL | 2 times Valkey |
| 20,000 cold reads/s on one core during ingest | Overloaded: p50 113 ms, p99 1.2 s | Device 101,000/s, p99 0.67 ms | 65,000/s, p99 1 ms |
| Cold reads per core at saturation, without ingest | 30,000/s, p99 2.7 ms | | |
| Scan on one core | 452 to 569 MB/s | | 1,000 MB/s |
| p99 of cached and of cold reads beside the scan | 0.52 and 2.1 ms | 2.8 and 5.0 times their p99 alone | 2 times |

Cold reads are bound by the worker's core, not by the device: 34 us for each, with one device read.
[journal/read-throughput.md](read-throughput.md) and [journal/fairness.md](fairness.md) have the profiles.

## Mount

```sh
/usr/bin/python3 -m bench.mount_speed --seconds 2
```

Three alternating runs with 1 GB of pgbench tables. They predate the mount's [synchronous writes](../src/mount/behavior.md#speed) and its limit on
the kernel's read-ahead, which make it slower.

| | Mount | Restored directory |
|---|---|---|
| Time to the first query, s | 0.33-0.34 | 1.60-1.74 |
| Cold scan, s | 0.94-0.98 | 0.34-0.38 |
| `select-only`, transactions/s | 48,700-51,300 | 49,900-51,300 |
| `tpcb-like`, transactions/s | 4,860-4,900 | 4,710-5,050 |

## Ingest and redo of real WAL

```sh
python3 -m bench.wal_ingest --directory /dev/shm --log-gb 0.5
```

The script records pgbench without full-page images: 503 MB and 7.06 million records. Each run then times
the redo loop of stock recovery, the cluster's components on one core (`redo_speed`), and `wal append`
until every shard has replayed the log. The files of both must equal those of stock recovery.

These two runs are **not from an idle machine**: everything shared two CPUs, with two shard servers of one
worker, while the other CPUs were overloaded. The ingest rate is therefore that of two CPUs. On an idle VM with 32 vCPUs, two runs
with `--log-gb 0.2` and files on its disk reached 264 and 250 MB/s: 2.7 and 2.5 times stock recovery, which **misses** the target.

| Measure | pagestore | Stock recovery | Ratio | Target |
|---|---|---|---|---|
| Records from WAL files to pages, per core and second | 1,177,000; 1,217,000 | 553,000; 535,000 | 2.1; 2.3 | 2 |
| Ingest, MB/s | 40; 37 | 38; 36 | 1.0; 1.0 | 4, and 240 MB/s |

For each record, the client used 0.3 us of CPU time, the three log servers 1.5 us and the shard servers 1.6
us. At those costs 240 MB/s need 12 cores. The serial stages are the client's reader and the leader's
router, at 0.12 and 0.15 us, which allow about 600 and 480 MB/s.

On an idle VM, the present `redo_speed` takes 0.79, 0.82 and 0.75 CPU seconds for 1.22 million records of PostgreSQL 15, alternating with 0.79, 0.74 and 0.80 at a11b5e12, which supports only that version.

## Loading PostgreSQL data

`PYTHONPATH=. scripts/measure-postgres-load.py 4 16 64` loads pgbench's tables, and the WAL of an update of every row,
into 8 shards on 4 shard servers of 1 GiB each. These are medians and ranges of three runs on an otherwise idle machine
with 32 AMD EPYC virtual cores, and one disk for the input, every node and the output.

| Command | Input, MB | MB/s | Peak memory of the command, MiB |
|---|---|---|---|
| `database create` | 86 | 233 (197 to 246) | 62 |
| | 274 | 279 (266 to 280) | 70 |
| | 1,027 | 299 (253 to 332) | 72 |
| `wal append` | 207 | 169 (139 to 196) | 77 |
| | 778 | 186 (184 to 190) | 80 |
| | 3,061 | 142 (132 to 160) | 93 |
| `export` | 148 | 189 (89 to 232) | 104 |
| | 525 | 214 (129 to 235) | 103 |
| | 2,030 | 109 (105 to 136) | 106 |
| `verify --memory-mib 1024` | 293 | 308 (274 to 349) | 226 |
| | 1,052 | 298 (167 to 307) | 677 |
| | 4,088 | 125 (96 to 127) | 3,691 |

In the largest case one table is larger than the memory limit of `verify`. The rates do not keep falling with the size:
one run at scale 128, twice the largest input, gave 320 MB/s for `database create`, 218 MB/s for `wal append` and 295 MB/s
for `export`, with at most 92 MiB in the command.

## Restore

```sh
python3 -m bench.restore_speed --directory /dev/shm --log-gb 10
```

The log has 10.2 GB from 1.3 million pgbench transactions, mostly full-page images; the database has 1.6 GB on 8 shards of
4 shard servers. Stock recovery copies the base backup, replays local WAL with 2 GB of buffers, and shuts down. The two
alternate, and the script checks that their files are equal. The machine is a 32-core AMD EPYC virtual machine with a load
average of about 50 from other work. All files are in memory, so neither time includes a disk sync.

| Run | `pagestore restore` | Base backup and stock recovery | Ratio |
|---|---|---|---|
| 1, directly after ingest | 4.55 s | 21.4 s | 4.7 |
| 2 | 2.03 s | 21.7 s | 10.7 |
| 3 | 2.75 s | 21.6 s | 7.9 |

Runs 2 and 3 read the same LSN as run 1, so the shard servers' caches are warm.

## The log alone

`build/log_benchmark` runs three log workers as threads on loopback, with one disk for all journals
and the archive, and without shards. The WAL is the generator's TPC-B mix. The floor is a bare
replicator in the same run, which forwards and writes the same bytes and checks nothing. Latency is
open loop, from the time an append is due. Ranges are of three runs on a VM with 32 AMD EPYC vCPUs.
They predate the validation of appends on another thread, which frees a quarter of the leader's loop.

| `--total-megabytes 700 --warm-up-megabytes 350` and | p50 ms | p99 ms | Floor p50 ms | Floor p99 ms | Leader cores |
|---|---|---|---|---|---|
| `--rate 120` (64 KB appends) | 0.95-1.02 | 1.6-19.1 | 0.60-0.80 | 1.0-2.7 | 0.72-0.82 |
| `--rate 240` | 1.1-1.7 | 3.7-4.5 | 0.74-0.79 | 1.1-1.3 | 0.96-0.98 |
| `--rate 240 --append-bytes 250000` | 1.9-2.1 | 3.2-7.7 | 0.96-1.17 | 1.6-4.0 | 0.78-0.89 |

One log reaches 243 to 292 MB/s (`--rate 0 --max-pending 64`); its leader's thread is the limit.

| `--idle-logs 30000`, every log on each worker | Seconds |
|---|---|
| Create all | 1.7-2.0 |
| Restart all three workers, until they answer pings | 0.6-0.7 |
| Then elect all leaders | 0.8-1.1 |
| Elect all leaders with one server down | 0.8-1.0 |

These use an in-memory stand-in for etcd.

## Ingest cost by relation and shard count

```sh
python3 -m bench.ingest_scaling --directory /dev/shm --duration-seconds 15
```

Each case appends 60 MB/s, spread uniformly over 3,200 MiB, on three log servers and eight shard workers that do not poll.
CPU time is that of all log and shard servers. Sent bytes are `pagestore_stream_sent_bytes_total`, progress frames included.
These are three alternating runs on a shared VM with 32 AMD EPYC vCPUs; ratios are of the medians.

| Relations | Shards | CPU ns per record | Ratio | Bytes sent per byte appended | Ratio |
|---|---|---|---|---|---|
| 100 | 8 | 3,205-3,336 | 1 | 0.684 | 1 |
| 100,000 | 8 | 3,201-3,386 | 1.04 | 0.672 | 0.98 |
| 100 | 64 | 3,481-3,634 | 1.10 | 0.701 | 1.03 |

## Goodput

![Goodput against offered load](goodput.svg)

```sh
python3 -m bench.goodput --kind reads; python3 -m bench.goodput --kind appends
python3 -m bench.goodput --kind both --read-rate 34513 --log-rate 89
```

One shard worker on 3 CPUs serves six databases with Zipf skew, and reads time out after 1 s. The capacity is the best 4 s of a
sweep. Each overload lasts 60 s. These are single runs on 16 of a VM's 32 AMD EPYC vCPUs; other benchmarks ran on the rest and
shared the disk. Steal time was 0.01 cores. Bold figures miss the targets of 90% and of 1.5 times the earlier p99.

| Excess | Capacity | Goodput at 2x | At 5x | Read p99 before, ms | From 5 s after 2x | After 5x |
|---|---|---|---|---|---|---|
| Reads | 34,500/s beside 28 MB/s | 99% | 93% | 2.1 | 1.9 | **3.4** |
| Appends | 89 MB/s beside 12,000 reads/s | **71%** | **66%** | 1.4 | **2.2** | **754** |
| Both | 37,400 reads/s and 37 MB/s | **76%** | **78%** | 0.9 | 1.0 | **6.1** |

Every refused read ended within 1,004 ms. Excess appends alone also cost 2% of the reads at 2x, and 20% at 5x.

## FSM reads

`pagestore bench` with `fsm_reads.toml` and `fsm_reads_64_shards.toml` makes 2,000 FSM reads and 5,000 others a second, through a split
and a restart. These are single runs on the same VM, which ran nothing else. No read failed. Ranges are of each second's p99.

| Shards | FSM p99, ms | Other reads, ms | Those without FSM reads, ms | Slow seconds after the restart, excluded from the ranges |
|---|---|---|---|---|
| 8 | 2.1-6.8 | 1.8-3.7 | 0.8-2.0 | 1, with a p99 of 0.6 s; 0.5 s without FSM reads |
| 64 | 2.0-6.8 | 1.4-4.4 | 0.8-2.4 | 3, with a p99 of up to 1.7 s; 2 and 1.0 s without FSM reads |

The ranges cover seconds 10 to 31 on 8 shards, and all but the first second on 64.

## Runs of the checker

| Run | Faults | Splits | Appends | Checked answers | Result |
|---|---|---|---|---|---|
| `check_cluster` beside `pagestore bench` at 62 MB/s and 10,700 reads/s, on 15 VMs with TLS and links of 200 MB/s; commit 353180f | 12 | 111 | 244,460 | 2,375,514 | 11 reads of uncached layers failed while the object store was cut off |
| The same with 1 GiB instead of 16 GB for each shard server | 12 | 88 | 242,688 | 2,261,206 | 106,922 reads failed, nearly all while copies of layers filled one server's link |
| An independent check of release 0.2.1 against stock PostgreSQL, in network namespaces of a machine with other load | 73 | 116 | 56,589 | 1,454,099 | One FSM read took 6.5 s, and retention once lagged by over 15 s |
| `simulate_cluster --seed-count 100000` of release 0.2.1, in 17 parts, a quarter with lazy flushes | 1,405,272 | 413,534 | 21,086,859 | 94,126,213 | Seed 46,407 failed: after an overload, reading every key took 9.5 s |

No run had a wrong answer or a lost append. [The journal](promise-check.md) has the method.

## Measured fleet

All measurements are single runs on an AMD EPYC VM with 32 vCPUs, with all files in memory. The control plane's ran on 24 of
them, without TLS, while other work kept the load average between 65 and 390, so **its times and CPU figures are upper bounds**.

`pagestore bench --workload bench/workloads/fleet.toml`, on a disk and with the default cluster, has
[no failed call](#fleet-of-release-021). The figures here are from more servers, with files in memory.

```sh
make build && python3 -m bench.fleet --directory /dev/shm
```

This runs `bench/workloads/fleet.toml` on 50 shard servers of one worker and 256 MiB, three log servers,
two controllers and one etcd. It then measures the idle cost, restarts and failures, and prints each
figure beside its target. It takes about 6 minutes and 35 GiB; `--scale 0.2` needs a fifth.

| | Target | Result |
|---|---|---|
| Databases; shards; generator processes | 30,000; 240,000; 300 | 30,000; 240,800; 300 |
| Creation and preload | | 72 s |
| Log; reads | | 40 MB/s; 14,600/s |
| Checked reads; wrong or failed | | 838,826; 0 |
| Read p50 and p99 of the large databases | | 1.9 ms, 1.0 s |
| First read of an idle database under that load, p50 and p99 | 50 ms | 9.9 ms, **836 ms** |
| The generators' own p99 delay in sending | | 688 ms |
| First read after a restart of all shard servers, p50 and p99: idle databases | 50 ms | 1.1 ms, 5.4 ms |
| The same for small databases | 50 ms | 1.2 ms, 35 ms |
| Shard servers' heap in use, and growth of their resident memory, for each idle shard | 8 KB | 5.4 KB, **9.8 KB** |
| The same after their restart | 8 KB | 2.7 KB, 4.9 KB |
| Resident memory when idle: shard servers; log servers; etcd; controllers | | 3,089; 2,020; 328; 155 MiB |
| CPU of all nodes when idle; after the restart | 0.5 cores | 0.46; 0.37 cores |
| Restart of a server with 4,816 shards, until all are attached | 5 s | 1.0 s |
| Restart of all 50 shard servers | | 5.3 s |
| Restart of the controller, with no standby | 10 s | 1.9 s |
| New placements for a killed server's 4,816 shards, including the delay of 2 s | | 3.9 s |
| New leaders for 10,045 logs | | 4.7 s |

The rows down to the generators' delay are from one run, and the others from a second; both used TLS, and nothing else ran on the VM. The load
itself takes 24 cores at a load average of 100, so the generators' delay is most of each tail under load. The log servers' memory, about 8 KB for
each shard, is not in the figures for each shard.

The idle databases have 128 KiB of log each. That is a [short tail](../src/storage/behavior.md#idle-shards), so they have
no layers, and their first reads replay the log. The small databases have flushed, and read layers. For
the first reads after the restart, the files are evicted from the kernel's cache (which has no effect on
`/dev/shm`), and the clients have the routes but no connections.

## Measured control plane

```sh
python3 -m bench.control_plane --directory /dev/shm
```

This starts 1,000 `pagestore shard-server` processes in three zones, with three log servers, two
controllers and one etcd, and creates 30,000 empty databases of 8 shards. It needs about 25,000 threads.

| Phase | Duration | etcd requests | Keys written | etcd, cores | Controllers, cores |
|---|---|---|---|---|---|
| Start of the servers | 28 s | 24,312 | 3,046 | 1.0 | 0.24 |
| Creation of the databases | 381 s | 178,794 | 61,658 | 0.74 | 0.40 |
| Steady state | | 375/s | 4/s | 0.70 | 0.16 |
| Loss of a server, until its 240 shards are placed | 3.3 s | 1,785 | 253 | 0.87 | 0.26 |
| Loss of a zone, until its 80,004 shards are placed | **146 s** | 190,274 | 29,415 | 1.2 | 0.55 |
| Restart of the controller, with that zone down | **13 s** | | | | |

etcd's database has 40 MiB, and its process 163 MiB. The active controller has 141 MiB. Each server
gets 239 to 241 shards, and 360 or 361 after the loss of the zone. The times of both losses include the
delay of 2 s. This run was without TLS.

In the steady state nearly all requests are each node's check of etcd's history, once in 3 s. After the
loss of a zone, databases in use are placed first, and the routes of idle ones are then sent in batches. The run above had no such
batches. With them, 250 servers and 7,500 databases took 9.0 s and 931 requests for 19,917 shards, with TLS, on a disk and a busy machine.

In the simulator, with 99 mock shard servers, 9 mock log servers and 20 ms for each etcd request, a zone's 80,000 shards and 10,000 log leaders are placed 10.4 s after it falls silent. That omits CPU time.

```sh
build/controller_test --gtest_also_run_disabled_tests --gtest_filter='*LostZoneArePlacedAtFullScale'
```

## Separate machines

Measurements of a billion pages, of up to 48 shard servers, and of the main job on separate machines. Every answer
is checked, and none was wrong. Each figure is one run. Those of a billion pages and of scale-out are of release 0.1.0.
The loss of a zone at peak, in which [many reads of that release failed](benchmark-runs.md#loss-of-a-zone-at-peak), has not been measured again.

All figures are from VMs with AMD EPYC vCPUs and 4 GiB of memory for each. Their traffic passes through
a tunnel that uses their own cores, so it is much slower than a data center's network. Speeds vary between
runs, and by up to a factor of 2 between VMs. The S3 server is MinIO. Only the main job's runs use TLS.

## Split against shard size

The log of the main job, 120 MB/s, goes to eight shards. The hot one receives about 39% of it, also
holds static pages that entered through the log and never change, and splits. The generator reads
5,000 just-acknowledged pages and 200 uniformly chosen static pages each second.

```sh
python3 -m bench.split_scaling --controller HOST:PORT --metrics-url URL... --pages 268435456 >split-scaling.jsonl
python3 -m bench.plot_split_scaling <split-scaling.jsonl >split-scaling.svg
```

This series is not measured with the present split protocol. [The journal](benchmark-runs.md#split-against-shard-size) has that of release 0.1.0.

## A split of 2 TiB with a crash

```sh
pagestore bench --workload bench/workloads/large_split_killed.toml
```

The hot shard has 268 million nearly empty pages, from 20 GB of log, and its server is killed 2 ms after the split starts. The split completes in 0.7 s.
All 159,484 reads are right, none fails, and the slowest takes 3.1 s. This run was on one overloaded 32-core machine with its files in memory, not on the VMs.
It reached only 54 of 120 MB/s, so it says nothing about speed.

## A billion pages

```sh
pagestore bench --workload bench/workloads/billion_pages.toml
```

One database has 1,073,741,824 nearly empty pages (8.8 TB logical) on 64 shards, with the whole cluster and a directory
store on one 8-core VM. Their 80 GB of log take 541 s to load, and the object store then holds over 20 GB.
All 241,448 reads are right. At 2,000 reads/s,
uniformly chosen pages have a p50 of 0.4 ms and a p99 of 3.4 ms. The four shard servers use 4,246 MiB of their 6,144 MiB.

## Scale-out

A unit is 4 shard servers, 3 log servers and 4 generators on 3-core VMs, 2 nodes of a distributed MinIO
without parity on 2-core VMs, and 12 databases of 48 MiB with 8 shards each. The pages fit in the caches.
The same twelve units run as twelve, three and one cluster, which cancels the differences between VMs.
Warm replicas and automatic splits are off. Each run lasts 15 s, so large merges do not occur.

| Shard servers in a cluster | Reads/s (`scale_out_reads.toml`) | Of linear | Log MB/s (`scale_out_ingest.toml`) | Of linear |
|---|---|---|---|---|
| 4 (twelve clusters) | 77,000 (54,000-97,000) | | 112 (93-122) | |
| 16 (three clusters) | 361,000 (331,000-383,000) | 117% | 455 (441-473) | 101% |
| 48 | 1,030,000 | 112% | 1,684 | 125% |

Small clusters put more traffic on each pair of VMs, which probably explains the values above 100%. Plain TCP between the
same 48 generators and 48 shard servers carried 1,609,000 replies of 8 KB a second, 26 to 190 MB/s on each of 192 connections.
The ingest workload overloads the log servers on purpose: commits wait for seconds, 6 of 144 writers of the largest
cluster timed out, and 2,423 reads of the smallest ones did.

With both loads at once (`scale_out_peak.toml`), 48 shard servers sustained **1,014 MB/s and 504,000 reads/s** without a
failure. Reads had a p50 of 9 ms and a p99 of 479 ms, and commits 25 ms and 2.9 s.

## The main job on separate machines

`bench/workloads/main.toml` with TLS and warm replicas, on eight 8-core VMs: three log servers, three shard servers with three
workers each, MinIO and the generator. The VMs were chosen for their connections, which carry 90 to 260 MB/s between two of them.
The leader [compresses and delegates](../src/log/behavior.md#a-limited-network-link) there by itself. No read fails. Latencies are p50 / p99, in ms.

| | Two runs | Release 0.1.0 | Bare servers, alone |
|---|---|---|---|
| Log MB/s | 120; 116 | 78 | 120 |
| Commits | 17 / 145; 17 / 1,380 | 6,200 / 11,500 | 10-12 / 25-49 |
| Reads | 12 / 128; 17 / 496 | 11 / 79 | 3-6 / 14-117 |
| p99 of the splitting shard's reads | 50; 67 | 115 | |
| Bytes sent by the busiest log server for each byte of log | 1.58; 1.95 | | 2.18 |

The target of twice the floors is missed. Single VMs lost up to 1.2 cores to steal, and stalled for 200 ms. [The journal](log-delegation.md) has all runs and the causes.
