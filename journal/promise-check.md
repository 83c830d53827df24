# Checking the promises under faults

The problem: the simulator runs the production logic, but not the real sockets, disks, allocator,
etcd or S3, and not at a load that saturates anything. This check was written by a model that had
written none of the system. It records what clients of real processes send and get back during faults.

## Promises and how each is checked

| Promise | Check |
|---|---|
| P1: an acknowledged record is saved | Every acknowledged append is in the log that later writers continue; replicas return its bytes; reads at its LSN reflect it |
| Opening a writer fences the previous one, and appends are idempotent | Writers overlap, each with other records. A valid append may fail for good only as fenced |
| P2: pages equal a single-node replay | Each answer is compared with the reference replayer, at the latest, old, mid-record and cutover LSNs |
| P3: one owner for each key and LSN | Direct reads of every server that has ever hosted any shard. A key of each split shard is read at C and C + 1: the owner must answer, and no other shard may |
| A split's first decision is final | No map that a client saw, split replies included, contradicts the final one |
| A split ends by itself, and children can split again | Matrix of steps and faults; recovery requires that no shard is staged |
| P4: a damaged page is never returned | Damaged layer caches and journals under load; no permanent read error while a good copy exists |
| P5: a read waits at most 5 s, and is never wrong | Reads of unacknowledged and future LSNs. After recovery a future LSN is refused within 5.5 s on the VMs. No client call exceeds its retry timeout plus two call timeouts |
| P6: pieces reach exactly their owners | VM pages, FSM pages, sizes and fork lists against the reference; piece counts of 64 shards for one stock insert |
| One lost or rolled-back disk for each log | The only other copy is on a dead leader: nothing may be elected until it returns |
| Three replicas again after a loss | Recovery reads the last entry from three voters |
| Appends and reads need neither controller nor etcd | Both are killed or paused during a cutover, while writers change |
| Shard disks are caches; a zombie cannot publish | Caches are erased after the faults, and everything is read again |
| Retention and leases | An LSN is refused as too old only outside of both |
| Bounded queues | Resident memory of overloaded servers, read by hand; not a test |

Not checked here: the latency of failovers, damaged objects, and clock errors. The last two are in
the simulator. The reference replayer shares the redo code, so redo itself rests on `tests/oracle`.

## Audit of the checker

`tools/checker` existed for the simulator. These gaps were closed:

- Reads at a cutover used a random key, which seldom belonged to the shard that had split.
- Nothing bounded a read's duration, split replies were not recorded, and a wrongly refused append
  was not a violation.
- Reads that waited for a future LSN filled its 16 slots, so it read least during faults. It has 512
  on real clusters.
- Its limit of 20 violations hid a P3 violation behind P2 violations. The limit is now per promise.
- It passed with no read at all while a large preload was running. The tests require answers of
  every kind.

It reports the right promise for seven planted defects on real processes: acknowledging before the
sync (on the VMs, with a power loss), voting while recovering, ignoring writer fencing, skipping the
replay wait, serving above the cutover, and dropping VM clears or FSM candidates.

## Runs on separate machines

12 VMs with 19 cores: three etcd members with two controllers, four log servers, three shard servers
(2 cores, `--memory-mib 256`), MinIO, and a client with three checkers. Those ran three databases
with stripes of 1, 8 and 2 pages, retention of 24 h, 20 s and 5 s, and together 4 to 5 MB/s of log.
Faults came one after another, 1 to 2 s apart, and lasted 1 to 4 s. Every round had power losses of
all log servers at once, one-way and two-way partitions, and all but round 6 a disk capped at 10 or
20 IOPS. Each round ran on the code of its time; rounds 6 to 8 had three log and two shard servers.

| Round | Load and further faults | Faults | Splits | Acknowledged appends | Checked answers | Result |
|---|---|---|---|---|---|---|
| 1 | Reads every 2 ms, disk caches of 256 MiB | 47 | 4 | 144,089 | 49,040 | No wrong answer, but no recovery in 120 s: defect 1 |
| 2 | The same, with 512 read slots | 47 | 7 or more | | | Stopped without a verdict, at 3.5 GB of memory: defect 2 |
| 3 | The same | 47 | 26 | 157,011 | 231,427 | Passed, at 1.8 GB of memory: defect 3 |
| 4 | Reads every 12 ms, caches of 4 GiB; rolled-back log disk, power loss of all etcd members | 42 | 61 | 111,584 | 74,047 | Passed |
| 5 | As 4; two log servers in turn and a shard server destroyed | 46 | 100 | 112,032 | 92,191 | Passed |
| 6 | As 4; empty disks, full disks, 20% packet loss, paused controllers | 44 | 101 | 97,010 | 72,786 | Passed |
| 7 | As 4; rolled-back log disk | 46 | 100 | 85,875 | 69,174 | Passed |
| 8 | Reads every 2 ms, caches of 4 GiB | 33 | 105 | 70,939 | 139,979 | Passed, at 0.6 GB of memory |

The six passing rounds have 258 faults, 493 splits, 1,340 fenced appends and 5.9 million refusals by
non-owners. No acknowledged append was lost and no answer was wrong. The longest client read took
51 s, in round 3. Only the shard servers ever reported a full disk, because the journal is
written ahead.

`tests/faults` adds the 60 cases of the split matrix on one machine. With `tests/cluster/test_routing.py`
it took 102 s with 8 processes on a loaded 32-core machine, and 457 s on 2 cores.

## Repetition after the last server change

A second model, which had written none of the system either, repeated the check with the same layout
and load. Three such clusters ran side by side, each with its own workload seeds. They got the same
schedule of faults, so a round has three executions but only one schedule. The other counts are sums.

| Round | Commit | Load and further faults | Faults on each cluster | Splits | Acknowledged appends | Checked answers | Result |
|---|---|---|---|---|---|---|---|
| 9 | 574cbd0 | As 4; empty and full shard disks | 45 | 386 | 289,332 | 200,717 | Passed |
| 10 | 574cbd0 | Load of 1, with its small caches; faults of 4, empty shard disks | 41 | 316 | 214,238 | 414,495 | Passed, at 0.8 GB of memory |
| 11 | 498157f | As 9 | 48 | 315 | 270,485 | 199,051 | Passed, at 0.8 GB |
| 12 | 498157f | Load of 1; an empty log disk, power loss of all shard servers, pauses, 20% packet loss | 43 | 241 | 226,340 | 463,169 | Passed |
| 13 | 498157f | Load of 4; a log and a shard server destroyed, then MinIO cut off, power loss of all etcd members | 38 | 319 | 340,777 | 232,463 | Passed, at 2.1 GB |

Commit 498157f thus passed 387 faults (129 on each cluster) and 875 splits. All 45 checkers of the
five rounds ended without a violation, and no server crashed. No round was discarded or repeated.

- No split was aborted, so these rounds do not test that outcome.
- The longest read took 48 s. Failed reads, direct ones included, outnumbered the answers by 6 to 20
  times. The checker allows transient errors, so the rounds say nothing about availability.
- After power losses in round 12, two cached layers failed their CRC and were repaired from MinIO.
  Cache files are not synced, so this is expected, but it is logged as corruption.
- Memory is the highest peak of any shard server since its last restart.

## Defects found

None of these broke P1 to P4 or P6. All of them stopped progress. The next section has three later ones.

1. **Fetches collapsed the object store.** An FSM read asks for hundreds of neighboring heap pages,
   and after a failover each fetched the same chunk: 5 GB for 180 MB of ingested pieces. Uploads
   timed out behind them, write buffers filled, and one split took 360 s. My first guess, a leaked
   permit, was wrong: MinIO was at 100% CPU. Concurrent reads now share a fetch, and ranged reads
   have their own limit. The same load then fetched 0.2 to 0.3 GB a server in its first 80 s.
2. **Reads were unbounded.** Servers with a budget of 256 MiB grew to 3.5 GB, and worked on abandoned
   batches for minutes. A replica now runs 8 FSM leaf reads and queues 256, and a batch ends when its
   caller has timed out.
3. **Waiting reads held whole chunks,** 1.8 GB with a disk cache of a fifth of the data. A point read
   now copies its block, and a worker has at most 1,024 fetches. Rounds 10 and 12 ran the
   undersized cache again.
4. **My first queue was unfair.** Under AddressSanitizer, which overloads the servers, `verify` and
   retention never got into it. A limit for each connection and page fixed three of four failing
   tests. In the fourth, retention of a small table timed out behind a hot FSM leaf, so one page now
   gets only half of the permits.
5. **`shard migrate` never returned** when its source came back as the warm replica: each repetition
   of the request started the migration again, over 30 times in two minutes.
6. **The allocator deadlocked** in about one of 13 runs of the S3 outage test. With custom extent
   hooks, jemalloc 5.3 merges through a wrapper that initializes the thread while it holds the
   arena's lock, so a new thread whose first call was a large `free` stopped the process. A
   six-line program reproduced it. The heap prefaulter now has its own merge hook.

Three tests were themselves wrong. The test of an aborted split raced with the standby's takeover,
and now pauses both controllers. With page digests, a shard could refuse every page that lacked a VM
clear, so the checker reported P4 and not P6; the defect tests now run without digests. The test of
unfenced writers waited for appends, which that defect stops. After the first fix, the storage test
of a read that races with compaction needed layers of several chunks, to keep its read in progress.

The second model reviewed these four replacements; commit 0c9debe has its additions.

| Replacement | Verdict |
|---|---|
| Both controllers paused | As strict. The former test was never committed, so I planted the bug instead: with a map that accepts a commit after an abort, the test failed in 4 of 4 runs |
| No digests, and later no audit | As strict for the checker, but no defect met the default configuration any more. A further test plants the four defects with both enabled, and a correct cluster must pass with both disabled |
| No wait for appends | The same assertion, after 20 writers instead of 2. Its shorter takeover interval had no run on a correct cluster, and now has one. A refused append satisfies it too. Requiring a lost append passed 3 of 3 runs, but I dropped that: refusals can use up the limit of 10 reports |
| 200 pages instead of 8 | The same assertions, and it still requires that both reads are in progress. Layers of one chunk were no longer raced; a further test deletes them before the first fetch |

## Repetition with TLS, hints, idle shards and metadata recovery

A third model, which had written none of the system, repeated the check. It then wrote the fixes of
defects 7 and 8, which nobody else has reviewed.

| Further promise | Check |
|---|---|
| A hinted read returns a state between the hint and its LSN, and harms no other read | A quarter of the checker's reads have a hint, which is often wrong. An answer that is too old but within the hint passes, as documented |
| Closing an idle shard changes no answer | Idle timeouts of 20 ms to 2.6 s in the simulator. On the VMs 1 s, with a nearly idle database; up to 75 replicas of a server were closed |
| SIGTERM is as safe as a kill | A fault on the VMs. The simulator has none, and the checker does not time the hand-over |
| Compression changes no page | LZ4, zstd, and LZ4 with direct I/O, on one cluster each |
| `metadata recover` keeps every append, split and lease | 15% of the simulator's rounds, and round 18. `check_cluster` does not know that a recovery can lower the retention LSN, so that round has no short retention |
| TLS carries the right bytes, also when another thread writes | Every connection to a node or to etcd's client port on the VMs. The simulator has no TLS |
| Tokens, scopes, rotation and limits | Not in the checker, which has `cluster-admin`; `tests/security` |
| Restore, following PostgreSQL, the admin API, old formats, the Python client | Not in the checker; each has its own tests |

The layout is that of rounds 9 to 13, with 2 cores for each log server. Each cluster had two more
databases: the nearly idle one, and one with appends of up to 1 MiB and 250 KB on average, which are
above the thresholds of parallel routing and parallel writes. No metric counts the use of those paths.

| Round | Commit | Faults | Faults on each cluster | Splits | Acknowledged appends | Checked answers | Failed reads | Result |
|---|---|---|---|---|---|---|---|---|
| 14 | 3ed4e9e | Power losses, pauses, partitions, SIGTERM, an empty shard disk, a rolled-back log disk | 42 | 374 | 249,066 | 201,363 | 1.1 million | Passed |
| 15 | 3ed4e9e | Power losses of all log or shard servers, an empty log disk, full and slow disks, packet loss, MinIO cut off, a paused controller; small caches | 29 | 518 | 411,193 | 333,864 | 9.8 million | Passed, at 1.6 GB |
| 16 | 1f638a8 | As 14, and kills | 47 | 595 | 413,706 | 303,166 | 3.2 million | **One read took 52.12 s**; the limit is 52 s |
| 17 | 1f638a8 | As 15, and kills and SIGTERM | 39 | 369 | 268,328 | 229,805 | 3.0 million | Passed |
| 18 | 1f638a8 | etcd wiped under load and recovered; three databases | 2 | 125 | 89,167 | 81,589 | 0.2 million | Passed |

No answer was wrong, no append was lost and no server crashed in these rounds, and none was repeated.
A first start of round 14 ended before any fault, because servers started before their bucket existed.
With `defect.log.acknowledge_before_sync` and a power loss, all three checkers reported P1.

- The slow read was the size of an FSM fork. The limit is the retry timeout plus two call timeouts, but
  the client has no deadline for a whole read, and asks each further replica that a new route names.
  The record does not show whether that was the cause. The limit was not changed.
- Failed reads include direct reads of servers that no longer host a shard. They say nothing about availability.
- Power losses damaged unsynced cache files 1,171 times. Each was repaired from MinIO, and logged as an error.
- 5 of 33 hand-overs in round 17 timed out. No split was aborted on the VMs.
- Shard servers with a budget of 256 MiB peaked at 0.8 to 1.6 GB in round 15, whose last power loss came
  two minutes before the load ended, and at up to 0.85 GB in the other rounds that measured it.

| Commit | Simulation seeds | Failures |
|---|---|---|
| 3ed4e9e | 40,000 | 4704683: defect 7 |
| 8cc7769 | 71,900 | 4300514: defect 8 |
| 1f638a8 | 1 to 205,000 | 6453, 113741 and 195395: defect 9 |
| eed3438 | 1 to 100,000, and those three | None |

The run on 1f638a8 had 2.8 million faults, 42,671 metadata recoveries, 831,357 committed and 16,648 aborted
splits, 43 million appends and 115 million answers. Each of these defects appeared once in 40,000 to
70,000 seeds, so a few thousand seeds would probably have found none.

7. **One lost disk stopped a log for good.** A replica that rejoins is incomplete until a checkpoint clears
   the flag. Of two pipelined requests only the first waited for that checkpoint, so the leader could make
   the replica a voter, and after a power loss it counted as a second lost disk. Fixed in 90e64bb. The fix
   changes the seed's trace early, so the seed proves nothing. My first directed test passed without the fix
   too: both requests must already be waiting for a write. The committed one fails without it.
8. **Reads were wrong after a metadata recovery.** I first suspected the checker's rule for hints, and then
   reused object names. In fact a new standby took the manifest pointer of a primary that had not noticed
   the recovery. When promoted it adopted etcd's older pointer but kept its position, and published a manifest
   without the pieces between the two. The audit found the pages 0.3 s later. Since 1f638a8 a replica ignores a
   pointer of a lower writer term, and the seed passes. There is no regression test: my scripted scenario
   passed without the fix, probably because the controller had already declared the stale primary failed.
   `adopt_pointer` still assumes that a pointer's position never decreases.
9. **A split on a rolled-back etcd leaves its children without a placement.** Until a
   node refuses that etcd, a controller can repeat a split that the log has already committed. It then copies
   the log's map and skips the placement. A split of such a child crashes the controller (6453, 113741), and
   `metadata recover` takes the children for retired, so their keys stay unreadable (195395). No answer was wrong.
   Fixed in eed3438: `finish_split` refuses a map with a shard that is neither aborted nor in etcd's map. Like 8, it has no test of its own.

| Change of a fault test since 9180add | Verdict |
|---|---|
| A lease granted after a metadata recovery covers only later reads | As strict. Runs without a recovery, and leases from before one, are judged as before. A recovery can lower the retention LSN, so a later lease says nothing about an earlier refusal |
| `TermTest` lets the cluster's backup remain | As strict. Exactly one object may remain, under `metadata/cluster/`, and the database must have had objects |
| `--copy-local-objects` in the tests of damaged caches | As strict, because there is no cache to damage without it. Two new tests damage layers that are read in place |
| `CorruptArchiveObjectIsAnError` damages every 20th byte | Weak: it passes without the CRC check of entries. `ArchiveTest` now flips each byte in turn, with each codec, and fails without that check |
| Hints in the checker | A quarter of the reads of main forks and sizes allow several states; the rest are as strict as before |
| The read that races with compaction uses uncompressed layers | The same race, but no directed test has it with the default codec |
| The test of S3 is skipped without MinIO | Weaker on a machine without it, which the README says |
| Corrupt frames with and without TLS; repair counters above 0 | Stricter |

## What remained at release 0.1.0

- An FSM read at an old LSN replays every heap page that has changed since the leaf's last image.
  About 170 answered FSM reads a second, at mixed LSNs, saturated the shard servers before the
  faults of round 3. A server then refuses them, but splits and replay slow down: up to 217 s for a split in round 3.
- A shard server exceeds a memory budget of 256 MiB: commonly twice, and in round 13 the three servers
  that restarted with empty disks, each beside one other server, peaked at 1.4 to 2.1 GB. After
  the load they had 0.15 to 0.18 GB allocated and 0.9 to 1.3 GB resident. [memory-budget.md](memory-budget.md) has the cause.
- Defect 9, and a regression test for defect 8.

## Repetition at half of the main job's load, with availability

A fourth model, which had written none of the system, repeated the check. It then wrote the fix of defect 10,
which nobody else has reviewed.

| Further promise | Check |
|---|---|
| A call ends within 30 s | The limit of a read is 31 s instead of 52 s. Calls that the end of the load abandons are timed too |
| Appends and reads continue as `docs/faults.md` says | With `--availability-limit-ms`, every append, and every read at an acknowledged LSN, must succeed. The checker used to allow all transient errors |
| Splits in place and merges keep P1 to P3 | As before, with `--merge-interval-ms`. Direct reads skipped retired shards, and now ask them |
| Stored FSM entries, rolled pages, reads at warm replicas | The same comparison of every answer. Metrics show FSM lookups in entries and by replay, and updates of cached pages. None counts the shared reads |
| Rewinds, peer blocks, follower streams, shared cursors, compression, archiving on followers | The same. Round 22 had 42 rewinds, 28 GB from peers, 1,642 stream moves and 47 changes of delegation |
| Flushes during outages; lazy flushes | Outages of 15 and 13 s, and a database with one append a second and no requested flush. I did not confirm that orphan layers were written. The random simulation disables lazy flushes |

The checker still reports the planted defects of `tests/faults`, and a new test requires it to report a pause of all shard servers.
No defect was planted on the VMs.

From round 20 on there were 15 VMs: three etcd members with two controllers (2 cores each), and with 8 cores three log servers, six shard
servers of three workers, MinIO and two clients. All connections had TLS, except those to MinIO and between etcd's members. A link carried about 200 MB/s.
For 200 s, `pagestore bench` offered the main job's mix on 1 GiB at 62 MB/s and 10,700 reads/s, with 7 splits.
Five checkers added 3 MB/s, with stripes of 1 to 32 pages and retention of 5 s to 24 h.

The 12 faults, 11 to 26 s apart, were: a kill, a pause, a power loss, an empty disk, a one-way partition and a cut from the log, each of one shard server;
a pause, a partition and an empty disk, each of one log server; a power loss of etcd with both controllers for 15 s; MinIO cut off for 13 s;
and a power loss of all log servers. Round 20 had shorter outages, and the power loss of only one log server.

| Round | Commit | Shard server memory | Log MB/s | Bench: checked, failed reads | Checkers: splits, merges | Appends | Answers | Failed calls | Availability |
|---|---|---|---|---|---|---|---|---|---|
| 19 | e2fdefd | 4 GiB | 38.3 | 1,784,113, **718,528** | 190, 52 | 180,771 | 421,609 | 7,918 | **Failed**, above the capacity |
| 20 | 33b5c03 | 4 GiB | 62.2 | 2,216,143, 0 | 82, 67 | 110,701 | 157,005 | 0 | Passed; defect 10 |
| 21 | bd588e1 with the fix of 10 | 1 GiB | 62.2 | 2,109,214, **82,482** | 105, 77 | 123,333 | 179,462 | 1 | **Failed**: 11 to 13 |
| 22 | 353180f | 1 GiB | 59.5 | 2,091,020, **106,915** | 81, 71 | 113,841 | 170,186 | 7 | **Failed**: 11 to 13 |
| 23 | 353180f | 16,000 MiB, about the default | 62.2 | 2,213,587, 0 | 94, 73 | 130,726 | 192,161 | 2 | Only 13 |
| 24 | 353180f | The same | 62.4 | 2,212,640, 0 | 104, 81 | 111,127 | 162,874 | 11 | Only 13 |
| 25 | 353180f with pauses between prefetched chunks | 1 GiB | 62.2 | 2,188,075, **20,144** | 83, 62 | 107,758 | 163,053 | 3 | **Failed**: 12, 14 |
| 26 | As 25, and the fetches for index leaves are paced too | 1 GiB | 62.2 | 2,211,930, 0 | 69, 61 | 110,971 | 162,463 | 3 | Only 13 |

No round had a wrong answer, a lost append or a crash, and every checker's database recovered. No round is omitted.

- Round 19 had three shard servers, 13 faults and checkers with several times the load. I blamed the first failover, but the benchmark alone
  failed there before any fault: many pairs of those VMs carried only 30 to 60 MB/s. I kept the 15 of 28 VMs that suited their roles best.
  Reads of that round took up to 34.8 s. The checker blocks its own event loop while it branches the log, which may explain that.
- In round 23 the preload took 53 s, so four faults preceded the load. Round 24 repeats it with all faults under load. Its longest benchmark read took 0.93 s.
  Its log ran at 55 MB/s for the first 35 s, which delayed commits by up to 5 s; I did not find out why.
- Appends stalled for about 6 s when all log servers were without power for 2 s.
- MinIO's disk was 95 to 98% full at the end of rounds 20 and later.

10. **A read of a retired shard waited for a server.** Its LSN had expired, but the client checked that only before sending. It waited until the shard left the map:
    5 s in round 20, 20 s without a controller, and up to the deadline with the default collection interval. Only the checker's series of the longest
    call in each second showed it. Fixed in 5e2abb7, with a test that fails without the fix.
11. **Copies of layers starve reads on a slow link.** A fifth of the reads stalled, and then failed, from 40 or 55 s before the end of the load. In round 22 one server fetched
    2.4 GB from peers in 35 s, at up to 180 MB/s, and its sockets to the client stayed full. In round 21 one server sent 200 to 245 MB/s while its peers
    fetched. Rounds 23 and 24 had no rewinds. With a paced prefetch, the one run of round 26 had no such failure; its longest read took 11.7 s.
12. **An FSM read fails after 5 s, not 30 s,** if the owner of its heap pages is slow. The nested request times out, and the client takes `timeout` as final. Not fixed.
13. **A read of an uncached layer fails after about 10 s while the object store is cut off,** for the same reason. The fault model allows that failure,
    but the outage ended before the read's deadline. I did not check whether another server had the layer. Not fixed.
14. **The hot shard refused reads for the first 30 s of round 25.** Its backlog began before the first fault. Not explained.

| Change of a fault test since af96a31 | Verdict, from reading the change |
|---|---|
| Aborted splits: a hook or a direct log entry replaces the catch-up timeout | As strict. The paused controller still intends to commit, and the assertions are the same |
| Split matrix | Stricter: 8 steps instead of 6, without the step that no longer exists. But every case now starts with warm replicas, so a parent without one is left to the simulator |
| `FsmQuarantineTest` | As strict. It quarantines the last update, so the newest LSN must be refused too; further tests require the refusal's end. The case of an overwritten update has left this test |
| `LaterFormatTest`, `CodecTest.LaterVersion...` | Stricter: every bit of 8 versions replaces two values, and a node must start with the damaged file |
| `test_secrets_stay_out...` | As strict. It waits for the same layer, and the node must now refuse to start |
| `wire.py` ignores a failed send | As strict. The reply is still required |
| `test_memory.py`, the fault clusters' budgets | Stricter: 1.0 instead of 1.25 times the budget, with file pages and log servers, and a cap of 1.2 in the other tests |
| `WarmReplicaHasHotPagesOfPausedPrimary` allows 25 misses instead of 10 | **Weaker.** Other reads caused the misses. A further test has the limit of 10 without them |
| `OverloadTest` takes its reference p99 after 16 s instead of 1 s | A higher reference, but goodput of 90% instead of 60% |
| Two new `FailoverTest` cases, on a limited link and a slow primary, changed their workloads | The same limits on reads. A limit of 100 ms replaces the counts of stream moves |
| `ShortBursts...` has bursts of 1.4 s instead of 10 s; `IdleLogs...` waits for the archive delay | They follow changed defaults. The bursts are 47% of the delay instead of 67% |
| `ReadLimiterTest`, `FsmUpdateIndexTest` | Deleted with their classes |
| `load_database` of the corruption tests waits for flushes | As strict. A split no longer flushes |
| The checker's direct reads verify the reply CRC | As strict. A mismatch is a permanent error, which violates P4 |

## After the last fix of 0.2.1

A model that had written none of the code recorded both libraries, followers and mounts under nine schedules of faults, and compared the record with a stock standby.
The schedules include promotions of the source, altered WAL, repairs, the loss of etcd, and faulty servers that answer pings. The checker reported all 19 planted violations.
Both runs used the same seed, on 8 cores of a machine with other load. The second followed one further fix, of the scrub's report.

| Commit | Faults | Answers | Wrong or lost | Violations of availability |
|---|---|---|---|---|
| 57e184a | 75 | 1,383,965 | 0 | Retention lagged by over 15 s in 4 of 16 checks |
| 71694f7 | 73 | 1,454,099 | 0 | The same in 1 of 19. One FSM read took 6.5 s, 12 s after all shard servers had returned with empty disks |

In the two schedules whose logs were read, the lagging database was in one merge after another, and a merge holds back retention. That cause was not confirmed by a run without merges.
The runs omit four schedules that had violations of availability at da3cc13: bit rot, whose [bug](bugs/bug-secondary-hides-damage.md) is fixed, and four concurrent faults,
crash loops and CPU throttling, which remain [leads](independent-tests.md#leads).

## With read leases

A model that had not written the read leases recorded both libraries for about 15 minutes of faults, and compared the record with a stock standby. The servers had 4 cores
of a machine with a load average of 30 to 200. The checker reported all 20 planted violations. Only in the last run did the Python library wrap the C++ one.

| Commit | Schedule | Faults | Appends | Answers | Wrong or lost | Failed reads | Longest read | Violations |
|---|---|---|---|---|---|---|---|---|
| 4f162e3b | Outages of 14 s: the log leader, also without controllers or etcd, a follower, a primary, a zone. A rolling restart, an empty log disk, splits | 11 | 9,502 | 765,810 | 0 | 0 | 2.5 s, for a paused primary; otherwise 0.5 s | None |
| 4f162e3b | Six log servers, an idle database, a drain, and outages beyond the replacement delay | 5 | 4,441 | 439,837 | 0 | 0 | 0.4 s | None |
| 4f162e3b | Two random faults at a time, with 90 splits, merges and moves | 31 | 23,143 | 420,166 | 0 | 1 | 19.2 s | Retention lagged by over 15 s in 1 of 13 checks |
| 580139d4, with the client's wait for findings | The same with another seed, and 111 | 40 | 28,042 | 471,205 | 0 | 0 | 25.5 s | The same in 14 of 19 |
| eaf554f4 | The same with a third seed, and 66 | 31 | 16,211 | 334,321 | 0 | 0 | 8.4 s, while all log servers and then etcd were down | None, but no check of retention's progress applied |

- The failed read asked for an unreplayed LSN while all log servers were down, which P5 permits.
- The two longest reads overlap an outage of all shard servers for 14 s, and the faults that followed it.
- The retention checks run each second, and the failed ones are three episodes. Each was during or up to 13 s after a merge that took 10 to 30 s.
  A merge holds retention back by design, but again no run without merges has confirmed that cause.
- Opening a database by its name waited for the whole outage of etcd or of all controllers, up to 21 s. Open databases were read in 0.05 s meanwhile.

No run had a finding, bit rot or a loss of etcd.

## With partitions, the one-write commit, the newest-version cache and batched frames

A model that had written none of these repeated the check, on 8 cores of a machine with a load average of 65 to 130. The checker reported all 20 planted violations.
The random schedules have process, network and disk faults, 2 or 3 workers for each shard server, and `--worker-reads=400`, so that shards divide. Direct probes judge ownership by partitions.
"Forced" runs use the hook that caches every stripe; the cache served at least 80,000 reads in each.

| Commit | Schedule | Faults | Divisions | Appends | Answers | Longest read in a fault | Violations |
|---|---|---|---|---|---|---|---|
| 0f5b8efc | Two faults at a time, with more power losses and lost disks of log servers | 27 | 21 | 6,862 | 223,147 | 7.2 s | None |
| 0f5b8efc | The same, forced | 25 | 22 | 7,152 | 261,908 | 2.2 s | None |
| 0f5b8efc | 128 MiB for each worker; MinIO and its outages | 31 | 11 | 10,865 | 265,967 | 8.6 s | None |
| 0f5b8efc | One kill or pause at a time, and splits. One worker; 352,440 further open-loop reads | 10 | 0 | 6,060 | 112,383 | 2.5 s | None |
| 88c0fc95, with the fix of partial repairs | Four short faults at a time | 88 | 23 | 8,379 | 262,284 | 5.2 s | None |
| The same | 128 MiB and MinIO, forced | 32 | 10 | 13,685 | 234,405 | 16.3 s | **Retention lagged by over 15 s in 5 of 5 checks** |
| a3662d99 | As the first | 30 | 27 | 6,255 | 255,935 | 2.9 s | None |
| a3662d99 | Four short faults, forced | 64 | 20 | 6,559 | 225,572 | 4.5 s | None |

Each run had its own seed, and none is omitted. No answer was wrong, no append was lost, and the checker counted no failed read or append during a fault.
One merge and one migration were aborted during faults, and three migrations were refused because the shard was already migrating.

The five failed checks are two episodes of one database. The second (two checks) was in a merge of 11 s, which holds retention back by design. In the first, retention of a new database
advanced 22 s after its import, and 2 s after a migration of 6 s. No merge of that database ran then, and the cause was not established.

A review of the same changes found three defects, each fixed with a test that failed before:

- A `StreamDemand` from a channel without a subscription created a queue of the frame batcher, which kept the channel after it had closed.
- A layer that a compaction replaced during its upload was removed without the delay for peers, so a secondary fetched it from the object store. Batching only changed the timing of the test that showed it.
- A [partial repair of a branch's layer](bugs/bug-repair-resets-folded-lsn.md) reset `folded_lsn`.

The batcher's order and its assertion rest on `set_mode`, which flushes the channel before any change of a subscriber. Reading the changes of `src/net` and `src/runtime` found no race, lost wakeup or reused buffer; no sanitizer ran.

## With computes, branches, bit rot and a rolling upgrade

A model that had written none of the system extended the check to one schedule of about 10 minutes. It then wrote the fix of the repair's error code below.

### Method

One machine runs 14 network namespaces: three etcd members with two controllers, four log servers, three shard servers of three workers (four from seed 8), three compute hosts, and the store, which is a directory.
Each server's disk is an ext4 image in memory, so a power loss discards its unsynced writes, and no run says anything about a device's latency.

The page load is 582 MB of WAL from stock PostgreSQL 15. The oracle is a stock standby, read after each of its 14,690 chunks. Five databases at a time append it, and each is replaced when it has all of it:
42 and 24 MB/s, a branch at 6 MB/s, one database that keeps its whole log through the run, and an idle one. That offers 72.5 MB/s and 11,500 open-loop reads/s at the acknowledged LSN, so that
half of the main job remains on average during faults. **No single log has 60 MB/s,** and no database has more than about 100 MB of pages. Each splits, merges or moves a shard every 3 to 15 s.
`--worker-reads=6000` makes shards divide.

| Phase | Faults |
|---|---|
| Single, 155 s | One at a time, for up to 7 s: kill, SIGTERM, pause, cut-off, power loss, and empty, old or stalled disks; outages of etcd and of the controllers |
| Bit rot, 25 s | Flipped bits in caches, spools and journals, and in the stored layers and manifests of the database that keeps its log |
| Overlap, 75 s | Two at a time, also full disks, drains, outages of the store, and power losses of all nodes |
| Forced cache, 50 s | Two servers use the hook that caches every stripe, and are killed, rolled back and damaged |
| Upgrade | All nine nodes in a random order. In the mixed cluster, two are rolled back, and a leader and a shard server are killed. Then the activation, and more faults |

| Promise | Check |
|---|---|
| P1 to P6, fencing of writers, retention and leases | As before. Every page, size and fork list equals the standby's |
| One partition owns a key at an LSN, and a partition is in one shard | Direct reads of every worker; both levels of every map that a client saw |
| A compute loses no acknowledged commit | Each transaction increments a counter and inserts its new version into a ledger. All computes share the counters. The final ledger, read after a crash, must have each acknowledged transaction and no aborted one |
| A fenced compute commits nothing, and serves stale reads only while cut off, for 20.5 s | Its clients keep running through SIGTERM, a kill, a takeover, a cut-off and a pause. PostgreSQL is also killed, and the cache damaged |
| A compute or replica shows a committed state | Every counter that was read is in the ledger. Every 4 s one snapshot compares 40,000 balances with the ledger. `amcheck` runs at the end |
| A replica starts with every earlier commit, and never goes back | The same reads. Its lag may be 10 s, plus the time of the queries for which replay can wait |
| A branch has its parent's state at the branch point, and nothing later | Branches continue the recorded WAL from the newest or an older LSN, also after the parent's deletion. Computes on branches write other transactions than the parent's |
| Bit rot is never served, and is repaired while a source exists | No read may fail with `corruption`. The final `scrub` and `audit` must pass |
| The newest-version cache changes no answer | The same comparison. The run must count reads that it served |
| An upgrade and its rollback keep databases available | As for a single fault |
| Availability | During single faults no call may fail or take 5.5 s, except that opening a database waits for the control plane. After overlapping faults or the forced cache, none may do so from 10 s after the last fault |

Not covered: the loss of etcd's data, recovery from the archive, `wal follow`, `wal serve`, mounts, restores, tokens, clocks, S3, and the cache's start without the hook.

### Does the checker detect defects?

Each run adds 28 wrong events to a copy of its record, and all must be reported. These defects were planted in real processes, for 20 to 45 s without a fault of a server:

| Defect | Result |
|---|---|
| `router.drop_vm_clears` | 936 reports of wrong answers |
| `storage.branch_without_limit` | **Missed at first.** A branch that continues the same WAL has the versions that it must not inherit, and computes branched only at the newest LSN. Two of three now branch at an LSN of 3 s ago: 1,902 reports |
| `compute.acknowledge_before_append` | **Missed at first,** in a run without a cut-off compute. With one: 123 lost commits, and 43 commits of a fenced compute |
| `log.ignore_writer_fencing` | **Missed at first,** because no writer was replaced in that short run. With a new writer after 100 instead of 300 batches: all 5 appends of fenced writers |

### Runs

All had 16 cores of a machine with 100 to 160 runnable threads. **None reached half of the main job's load.** Seeds 1 and 2 used the forced cache on two servers throughout. No run is omitted.

| Seed | Commit | Offered load | Log MB/s | Reads/s | Faults | Answers | Compute commits | Wrong or lost | Availability |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 892c3b64 | 1 | 36 | 10,391 | 0 | 556,059 | 2,800 | 0 | Reads refused as overloaded; retention lagged |
| 2 | 892c3b64 | 1 | 26 | 7,299 | 30 | 2,668,965 | 6,331 | 0 | 737,000 failed reads. **6 calls got `corruption` for repairable layers** |
| 3 | 892c3b64 | 0.25 | 18 | 3,091 | 21 | 1,918,819 | 6,362, on branches | 0 | No failed call; longest read 2.3 s. Ended early: `scrub` failed four times in a row during splits, which is known |
| 4 | 99597a85's change | 0.4 | 25 | 3,641 | 38 | 1,720,084 | 12,357 | 0 | Over 47,000 failed reads; retention lagged. Ended early: the schedule had started a node while the store was unmounted |
| 5 | The same | 0.25 | 18 | 2,596 | 65 | 1,600,909 | 18,402 | 0 | No failed read except 873 with the forced cache. **Reads took up to 11 s in the upgrade** |
| 6 | The same; the next version of `scripts/check-rolling-upgrade.sh` | 0.3 | 21 | 3,619 | 31 | 1,203,960 | 14,149 | 0 | No failed call; longest read in the upgrade 1.4 s |
| 7 | 3406a9fd, the whole schedule | 1 | 31 | 6,828 | 82 | 5,123,052 | 16,928 | 0 | 712,000 failed reads, and reads of up to 35 s. No failed append; longest 3.5 s |
| 8 | 3406a9fd | 0.25 | 18 | 3,160 | 17 | Not counted | Not judged | 0 | No failed call for 80 s; longest read 1.1 s. Then the memory for the disk images was full and two etcd members exited, so the rest is void |
| 9 | 71fd7f15; the forced cache and the upgrade | 0.25 | 18 | 2,728 | 20 | 1,006,567 | 9,913 | 0 | No failed page read, but some took 10 s, and a replica cancelled 3 queries, while a server waited 89% of the time for a CPU |

- In seed 7 the most delayed server thread was runnable without a CPU for 72% of the time. Runs at 0.25 and 0.3 of the load had no failed read, apart from the forced cache and the void part of seed 8. So I attribute
  the failures to the machine; those runs do not show availability at half of the main job's load. A run now records that share with each violation.
- **A repairable layer gave the final error `corruption`.** In seed 2 a rebuild from the log took 21 s. A read waited 2 s for it, and the client asked once more. Any layer that takes over about 4 s to
  rebuild would do that, also on an idle machine. Since 99597a85 the primary answers `unavailable` until an attempt has found no source. `ReadThatOutlastsItsWaitForRepairHasTransientError` failed before. No later run had that error.
- In seed 5, reads of one database took 6 to 9 s for 20 s, after a kill and a restart of one shard server, while its secondary dropped tails of 75 to 80 MB. That resembles the
  [stall of rolling restarts](main-job-steps.md#regressions-and-open-stalls). The cause was not established, and that run did not measure the servers' wait for a CPU.
- My first rule for replicas allowed a lag of 10 s, and seed 6 reported 92 reads. In the two episodes that I read, replay stood still exactly during the replica's first snapshot query,
  as a stock standby's does for a pinned page. The rule now adds the time of those queries, which have their own limit. [A review](independent-test-of-core-3.md#review-of-the-limit-on-a-replicas-lag) found that this permits any lag. `tests/compute/test_replica_lag.py` replaces it, and adds only `max_standby_streaming_delay`.
- `scripts/check-rolling-upgrade.sh` passed its 11 tests with 99597a85's change.

Earlier scripted cases, one run each:

| Commit | Case | Result |
|---|---|---|
| 892c3b64 | A stale route during an outage of etcd; a slow disk of the leader; one `SlowDown` before a failover; a restart during an outage of the store | Pass |
| 892c3b64 | A power loss after which one log server stays down | Fails: appends and reads wait for it, which is [known](bugs/bug-restarted-leader-needs-third-replica.md) |
| 892c3b64 | An empty first page of a listing; an error of `CopyObject`; a mount's file descriptors | Pass |
| 892c3b64, 3406a9fd | Temporary S3 credentials | Fails, passes |
| 892c3b64, 3406a9fd, 71fd7f15 | 32 workers that upload at once | Fails twice, with 230 and 275 markers for 96 and 99 uploads; passes |
| 892c3b64 | One listing for each upload | Fails: 236 for 125 |

### After the last change of 0.3.0

One run of feb4559a with seed 41, on 32 cores that ran nothing else. It held 71.9 MB/s of log and 11,775 reads/s for 463 s, over several databases; no single log had 60 MB/s. The most delayed server thread waited
for a CPU 2% of the time. **It found no violation, and no call failed.**

| Phase | Faults | Longest log call, s | Longest read, s |
|---|---|---|---|
| Single faults | 24 | 0.7 | 2.3 |
| Overlapping faults | 41 | 1.4 | 5.1 |
| Bit rot | 8 | 0.0 | 0.0 |
| The newest-version cache forced on | 11 | 0.0 | 1.9 |
| A rolling upgrade with two downgrades | 15 | 0.0 | 0.0 |

It checked 8.2 million answers, 239,282 appends, 203 splits, 165 merges, 314 divisions, 30 branches, 89 repairs, and 52,239 commits through 48 replacements of a compute. It does not cover S3, the loss of etcd's data,
`wal follow`, `wal serve`, mounts or restores.

The script's verdict was nevertheless "incomplete": its self-test missed one of 28 planted events, a slow refusal. That event is placed 60 to 100 s before the first call of one database. The chosen database had started
123 s into the run, so a real fault excused the event. On the same record, with a database that had started before the first fault, all 20 events of that kind of self-test were reported.

`bench.compute_failover` also passed at feb4559a, in 146 s beside 32 simulator processes: no transaction failed, and it wrote 87 to 106 MB/s of WAL. An earlier attempt had been ended after 130 s.

## After the last fix of version 8

Three programs of `tools/promise_check` ran, each written by a model that had written none of the system. `loaded_upgrade` had 32 idle cores, disks in memory and MinIO.
It has branches, a rolling upgrade from release 0.3.0 with a rollback, single and overlapping faults, bit rot, and two losses of etcd with `metadata recover`. Its load is the sum of six databases.

| Seed | Commit | Log, MB/s | Reads/s | Faults | Answers | Longest log call; read, s | Violations | Planted events reported |
|---|---|---|---|---|---|---|---|---|
| 41 | 90620854 | 104 | 23,858 | 77 | 16.6 million | 6.7; 10.5 | **One:** [`corruption` for a repairable manifest](bugs/bug-fsm-read-ignores-manifest-repair.md), fixed since | 32 of 32 |
| 43 | a1e11f8b | 103 | 24,081 | 84 | 16.5 million | 13.5; 10.6 | None | **31 of 32** |

The missed event of seed 43 was a probe that names the shard of the first split. By the code, that ID need not be one of a partition that ended below the probe's LSN. The event now takes a sealed partition
from a map, and an LSN above its end. With that change, which nobody else has read, both records report all of them.

The checks of computes and of `--from-archive` have their own, lighter loads, and ran beside other work. Neither found a violation, and each reported its 14 planted events.

| Program | 90620854, seed 41, 300 s | a1e11f8b, seed 43, 240 s |
|---|---|---|
| `check_computes` | 60 faults, 37 computes, 51,826 commits | 58 faults, 54 computes, 43,203 commits |
| `archive_recovery` | 6 recoveries, 67 successors | 4 recoveries, 43 successors; three IDs with objects but no backup were named as not recovered |

[Nine of about 51,000 new seeds](bugs/bug-seeds-after-last-fix.md) fail. Each of the seven fuzzers ran for 10 minutes at 90620854 without a failure. Later changes concern only that manifest and [a branch's creation](bugs/bug-branch-point-search-aborts-log-server.md).
