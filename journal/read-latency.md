# Read latency in the main job

## Problem

The first end-to-end runs of `bench/workloads/main.toml` gave no wrong read, but reached 23 to 56 MB/s
of 120, with reads that took seconds. The goal is a read p99 of 1.5 times the floor, about 0.7 ms, on
the splitting shard.

All runs are single runs of 12 to 30 s on a VM with 32 AMD EPYC vCPUs and one virtio disk. "Idle"
means that nothing else ran on it; "loaded" means a load average of 30 to 70. Single runs show large
effects only. Several changes were measured together, and the text says where.
[baseline.md](baseline.md) has the alternating comparison.

This entry ends at 9180add, and its explanation of the tail proved incomplete. The work continues in
[thread-placement.md](thread-placement.md), [log-archive.md](log-archive.md),
[parallel-writes.md](parallel-writes.md) and [split-latency.md](split-latency.md).

## Roofline

| Resource | Limit | The main job needs |
|---|---|---|
| Disk writes (fio, direct, depth 4) | 1.5 GB/s at 128 KB, 2.2 GB/s at 1 MB | 1.0 to 1.1 GB/s: three journals and the archive 530 MB/s, layers 460 to 600 MB/s |
| Three synchronous writers of 96 KB | p50 302 us, p99 523 us, with the disk otherwise idle | 1,333 writes/s each |
| Log leader's event loop | One core | 75 to 99% before [leader-thread.md](leader-thread.md) |
| The hot shard's worker | One core | About 45% without polling |

One disk stands in for those of seven servers and the object store, and runs at half to two thirds of
its sequential limit. The commit floor is measured without that traffic.

## Collapses

Each of these turned a short stall into a lasting one.

| Cause | Evidence | Change |
|---|---|---|
| Catch-up cursors ran on the log leader's event loop, each decoding the whole log | Idle machine: 11 to 17 GB routed for about 5 GB appended; 42 and 56 MB/s | Routed on the thread pool; a new secondary first asks its primary to flush |
| Every standby replica copied every layer | 8.7 to 17 GB fetched in one run | A replica prefetches only when it is about to serve, at 200 MiB/s; 2 GB after the change |
| Background FSM images, after every 4,096 candidates, read up to 4,069 heap pages in steps of 16 for each of many requests | 377 images in one run; shard workers used 267% of a core | After 65,536 candidates, and requests of many keys share 25 us between polls |
| Each frame woke every waiting read | With a backlog, `Signal::wait_until` took 180% of a core, replay almost stopped, and 135,843 reads failed | Waiters are ordered by LSN |
| A catch-up cursor read, checked and routed 512 KB at a time, in series | A rolling restart at full load stalled commits for 13 s and failed 16,119 reads | Steps of up to 8 MiB with read-ahead, and at most 1 GiB of unflushed log instead of 2: no failed read, and 2.1 s |

The first and third changes and the prefaulted heap landed together (058c2c0). On the loaded machine
they took shard workers from 267% to 125% of a core, although the second run also had standby replicas.
The first run was on tmpfs, where every layer read also goes through an io_uring thread.

## Page faults

Faults took 19 of those 267 points: caches and in-memory layers grow on the event loops. This VM also
returns free memory to its host, so a first touch can cost far more than usual. jemalloc now grows into
huge pages that another thread has touched, and faults left the workers' profile. The prefault thread
used 63% of a core in that run.

Two things went wrong. My first extent hooks could deadlock a thread whose first call was a large free,
which hung a shard server in about one of 13 fault runs. And a burst of allocation can still overtake
the prefault thread: one profile shows a worker clearing huge pages for 11 ms. I doubled the headroom to
256 MiB and have not measured that alone.

## Sleeping against polling

Idle machine, all reads of the run, without standby replicas. The first run was profiled for 3 s.

| Shard workers | p50 | p99 | p99 of the calm seconds | Shard server cores |
|---|---|---|---|---|
| Sleep | 187 us | 2,911 us | 950 to 1,900 us | 4.0 |
| Poll | 93 us | 2,015 us | 335 to 710 us | 9.3 |

Polling is the default. A loop polls only while it has at least 1,000 events a second and is not being
preempted, so idle servers and small machines sleep. Polling has a cost beyond CPU time: while the
leader's thread was near its limit, polling everywhere with standby replicas lowered the log rate from
120 to 108 MB/s. My guess is contention between hyperthreads; I did not confirm it.

## What remains

Calm seconds have a p99 of 250 to 700 us, at the floor. Seconds with a split or a compaction have 2 to
4 ms. Experiments on the idle machine, without standby replicas:

| Run | p99 of all reads | p99 during the split |
|---|---|---|
| Default | 2,111 us | 4,607 us |
| No background FSM images | 2,079 us | 4,287 us |
| Also no compaction | 1,055 us | 2,687 us |
| Default, with standby replicas | 3,423 us | 6,975 us |

- **Wrong guess: FSM images.** They start at about the time of the split, but removing them changed nothing.
- **Wrong guess: time slices.** 3 ms is the scheduler's slice, so I confined background threads to other
  CPUs than the loops. The p99 went from 2,111 to 2,015 us, which is noise. I kept the partition, which
  landed together with the next change.
- **Right guess, apparently: the walk of the page cache for a child's hot keys.** Every split had one
  stall of 33 to 48 ms. With the walk bounded to 2,048 entries, the maximum during a split was 7 and
  9 ms in two runs. A run with standby replicas still had 37 ms.
- **Standby replicas** ingest the whole log a second time on the same workers. They stay on, because
  they cut the stall after a server's death from 3 s to 30 ms. They now build a sixteenth of the images.

The best remaining explanation is commit jitter, and it is not proven. Compaction raises the disk's
traffic, commit p99 is 6 to 10 ms, and a late commit releases several appends at once. A read at the new
LSN then waits until its shard has ingested all of them, and the profile shows bursts of ordinary reads
and ingest of about 4 ms, with no single slow function. Two things would test it:

1. Separate disks for the journals.
2. Sending pieces before the commit, so that shards ingest while the disks sync and a commit only
   advances the position. The in-memory layer would have to undo a replaced suffix.

## Commits that fall seconds behind

In two of nine full runs of 0c9debe and 498157f, commits fell 1 and 3.6 s behind; the others had a p99 of 17
to 50 ms. Cached layers are never synced, so 7 to 10 GiB of them are dirty at the end of a run, and the
kernel starts to write back at about a tenth of the memory. I suspect that burst, but have not caught it
with the counters running. To prevent it, I made each large buffered write wait for its own writeback
(`sync_file_range`). Three alternating runs each:

| | Log rate, MB/s | Commit p99, ms | Read p99 of all shards, us | I/O wait |
|---|---|---|---|---|
| Lazy writeback (kept) | 120, 120, 120 | 33, 36, 26 | 2,879; 1,503; 1,727 | 0-2% |
| Immediate writeback | 93, 120, 120 | 7,274; 4,030; 2,425 | 466,943; 3,007; 434,175 | 3-20% |

It was far worse. It also shows that **the 30 s job depends on deferred writes**: this disk cannot take
the journals, the archive and two copies of every layer at 120 MB/s. A steady state on one disk needs
fewer bytes: compressed layers and archive, or no local copy when the object store is a local directory.

## Not built at that commit

Later entries compare [compressed layers](layer-compression.md), [pushed FSM values](fsm-values.md), [eager redo](eager-redo.md) and
[stripe sizes](stripe-size.md). At 240 MB/s the
disk had 1.3 GB/s of writes and up to 22% I/O wait, and the log reached 178 MB/s.
