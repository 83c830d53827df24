# Bugs of 0.2.0 in the records of unreleased work

Unreleased work after 0.2.0 added features, tuning and bug fixes. Its test run failed in `redo_fuzz`, and its code is not kept. Only fixes of bugs were taken from it.
Models did the work and the measurements. Each figure is one run of 0.2.0 or of that work. **None was measured on the present code,** whose fixes have only directed tests.
No run gave a wrong answer.

## Fixed

| Bug | Figures | Record |
|---|---|---|
| Clients polled for routes, and work grew with the open shards | `fleet.toml`: 587,246 failed reads, then 0 | [Routes](bugs/bug-route-polling-overloads-controller.md) |
| Cache misses in progress were unbounded | `larger_than_memory.toml`: 16,845 failed reads, then 0 | [Misses](bugs/bug-unbounded-cache-misses.md) |
| Waiting reads exhausted the memory in an outage | 11,298 MiB of 128, then 137 | [Queued reads](bugs/bug-queued-reads-exhaust-memory.md), partly open |
| Copies of layers filled a link | 106,915 failed reads, then 0 at a lower load | [Prefetch](bugs/bug-layer-copies-starve-reads.md) |
| The scrub skipped cached files that no shard uses | 27 corrupt files in each seed of the corruption test | [Scrub](bugs/bug-scrub-misses-unused-cached-files.md) |
| Reads failed before their deadline; a future LSN was refused late; the oldest reads expired first | After 5 or 10 s of 30; 9.2 s; 350 reads | [Deadlines](bugs/bug-read-times-out-before-deadline.md) |
| FSM reads recovered slowly after an overload | 5.1 to 10.8 s, then at most 4.8 | [Recovery](bugs/bug-slow-recovery-after-overload.md) |
| Commits stalled after a split | 146 ms, then 15 | [Split](bugs/bug-commits-stall-after-split.md) |
| A client kept a retention LSN that a recovery had lowered. That work left it open | Its seed 40,398 | [Retention](bugs/bug-client-keeps-higher-retention-lsn.md) |
| A node created another `cluster_uuid` during a recovery | Cluster seed 9,872 | [UUID](bugs/bug-new-cluster-uuid-during-recovery.md) |
| Write errors left almost no disk cache for a minute | Model seeds 10,463, 12,386 and 14,533 | [Cache](bugs/bug-disk-cache-stays-empty-after-errors.md) |
| A store unloaded its manifest during a read | Model seed 11,615 | [Manifest](bugs/bug-manifest-unloaded-during-read.md) |
| A read failed at a split child's rewind | Model seeds 11,383 and 14,838 | [Rewind](bugs/bug-read-fails-at-rewind.md) |
| An import refused a healthy backup with a torn page | 1 of 360 SQL seeds | [Import](bugs/bug-torn-page-of-index-build.md) |
| No journal without direct I/O; false corruption on Linux 5.9 and 5.10 | | [Kernels](bugs/bug-kernel-differences.md) |
| A full etcd was not reported | | [etcd](bugs/bug-full-etcd-is-silent.md) |
| The expiry metric omitted the CA | | [CA](bugs/bug-expiry-metric-omits-ca.md) |

The cluster seeds that are known to have failed, on any commit, all pass now: 3,773, 9,872, 27,990, 31,305, 34,403, 40,398, 42,619, 64,767, 66,083, 77,010 and 82,890.
That is weak evidence, because any change of the code alters what a seed does.

## Open

Most need several machines or a saturated one. Only [dense restarts](bugs/bug-dense-restart-fails-reads.md) and [the loss of a zone](bugs/bug-zone-loss-saturates-object-store.md)
have tests. [Uneven load](bugs/bug-load-stays-off-restarted-server.md) and some causes of [alternating streams and elections](bugs/bug-full-link-causes-elections.md) are fixed.

### Reads fail

| Trigger and figures | Cause | Tried, or the design of a fix |
|---|---|---|
| **Restarts in a dense fleet.** `fleet-restart.toml`, with the fixes above: 1,133 to 29,683 failed reads, and commits of up to 39 s | Probably the catch-up of 1,000 logs and the appends compete for one log worker | A yield after each read of a catch-up lowered the commit p99 from 7 to 0.7 s, and failed the most reads. Not built: a second replica of each active shard before the stop |
| **Loss of a zone** on 48 servers at 200 MB/s and 100,000 reads/s: 850,274 failed reads, 14% | At 87 reads/s a shard has no warm replica. 33,000 reads/s then needed the object store, which was saturated | Not built: a second disk copy of each active shard's layers in another zone, which doubles the disks |
| **Load stays on the servers that had no fault.** After three faults, three servers sent 150 to 180 MB/s, the limit of their links, and the returned ones below 20. Reads were refused for tens of seconds | The controller's measure of load omits the link | Nothing |
| **FSM reads after a failover** with 1 GiB: up to 50,018 failed reads, until the load ended. [One of three changes](bugs/bug-slow-recovery-after-overload.md#after-a-failover) is taken | The outline table held 28,000 of 110,000 changing pages. Leaf images are built in order, at the background's rate | The table got up to 44 MiB instead of 10, from the page cache. A key that was read while it lacked four images got its own task, which built the newest first and every third older one, without the key's lock. One run passed with all three; so had one of four without |
| **Excess appends for 20 s** on a shard server of 128 or 256 MiB: most reads with a deadline of 1 s fail, also 10 s later. The peaks were 150 and 257 MiB | Compaction falls behind. Profiles had 45 to 50 MiB of chains, whose gathering is now bounded | Below 512 MiB: no huge pages, no allocator caches in pool threads, a reserve of two thirds, and purges from 32 MiB below the budget. Together they lowered a failover's peak from 1.19 to 0.83 of the budget, but left 137 MiB under appends. All but the reserve are [now taken](bugs/bug-excess-appends-exceed-memory-budget.md) |
| **All shard servers lose their disks while the object store is down:** 1,016 failed reads | One shard's replay stopped for over 5 s. Why is unknown | Nothing |
| The hot shard refused reads for the first 30 s of one run, before any fault | Unknown | It did not recur in the next run |

### Appends stop or slow down

| Trigger and figures | Cause | Tried, or the design of a fix |
|---|---|---|
| **An outage of the object store** stops a log worker of 128 MiB after 84,000 entries, whatever its disk has free | Each unarchived entry has a slot of about 250 bytes in memory | Write the slots of up to 1,024 old entries or 8 MiB as one journal record, and keep one slot for it. A range grows by chunks that each name the previous one. Recovery collapses the same ranges, and a corrupt chunk's entries come from a peer. That held 240,000 entries at 0.92 of the budget. It changes the journal's format |
| In that outage the leader reached 1.15 of its budget | A waiting append is charged only its content | [Since fixed](bugs/bug-excess-appends-exceed-memory-budget.md): also charge its compressed copy and its coroutine frames |
| **Streams alternate between a delegate and the leader** after an election, on links of 200 MB/s: 10 to 22 moves a second on each server, and 40 of 62 MB/s for 85 s | A delegate learns of commits behind its queued entries, so it seems stalled after 50 ms | Staying at a delegate for 300 ms after its stream advanced did not reduce the moves, and may have added lag |
| Commits stalled for 5 and 7 s when a log replica failed 19 s or so after another had returned | Probably the returned follower was still catching up on a slow link | Nothing |
| With log workers at half a core, an active fleet collapsed, and 2,936 writers failed | Suspicions caused elections, and those more suspicions | Nothing |

### Delays

| Figures | Cause | Tried, or the design of a fix |
|---|---|---|
| Reads wait up to 10 ms at a flush | A new layer is read back in steps of 256 KiB, which the kernel's cache answers without a suspension | Buffered steps of 2 MiB, and the CRC on the thread pool |
| 2,400 shards flushed 2.6 GB within 6 s; commit p99 of 100 to 178 ms | Shards that open together age together | Above 64 stores, space flushes by age by 100 ms plus their share of the write buffer times 60 s, and flush 1/64 of a full buffer at a time. Run two idle flushes at once, not eight |
| A restart reads over 5 GB of journal one segment at a time | | Read and parse eight at a time |
| Placing 80,000 shards of a lost zone took 34 to 146 s | Transactions of 94 records, and lookups of servers in a tree | Nested etcd transactions of 512 writes, a hash index, and deferring routes for 30 s: 18.6 s |
| A cutover of 268 million pages took 1.9 s, and one read across a power loss of all log servers 20.6 s | Unknown | Nothing |
| A versioned bucket would collect about 400,000 delete markers under `metadata/cluster/`, by calculation | The controller replaces and lists those objects up to five times a second | Delete them by version, which needs `s3:DeleteObjectVersion` |

TLS connections also sent neither a server name nor `close_notify`. That is [fixed](bugs/bug-tls-lacks-server-name.md).

## Not bugs of 0.2.0

- **A merge waited for ever** (seed 27,990). In that work a backup waited until the archive covered it, and an idle log's archiver had ended with the previous epoch.
  Here no backup waits for the archive. `archive_backlog` still ends with its epoch, so such a wait would have to restart it.
- **Seeds 77,010 and 82,890** failed in the checker. It probed a failed server from a stale route for longer than its whole deadline, and so made no second attempt.
  There, an unanswered probe was made to end the attempt. The checker here lacks that change, so it can report this falsely.
