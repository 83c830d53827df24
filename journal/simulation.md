# Deterministic simulation

**Problem.** The promises must hold under crashes, pauses, partitions and lost disks in any
combination. A test on real processes tries a few combinations a minute and cannot repeat a failure.
The log, the store and the controller each had their own randomized tests, but each against a
stand-in for the others.

## Design

- **Faults at the level of `Runtime`,** not of bytes or system calls. Frames and written buffers are
  passed by reference, a file is a map of extents, and a disk snapshot copies no data. The frame
  format and the sockets are therefore outside the simulation, and have their own tests.
- **A blocked link delays, as TCP does,** and closes after 10 s. Dropping single frames would model
  a network that the system does not use.
- **The checker sees only what clients see.** It derives the log from the cursors at which writers
  were opened, so the same code runs against real processes (`check_cluster`).
- **Each writer continues with different records.** With one fixed WAL stream, an entry of a fenced
  writer that survived wrongly would equal the right one.
- **Each run enables about 40% of the kinds of fault,** so that frequent faults do not hide rare ones.
- **Recovery is a check too.** It found eight of the eleven bugs below; none of those gave a wrong page.

A seed costs about 0.11 s of CPU for about 12 s of virtual time, 14 faults, 170 acknowledged
appends, 440 answered reads and 3.6 splits. The profile is flat: no function takes 5%.

Seeds 1 to 100,000 were run on these commits:

| Commit | Failing seeds | Faults | Acknowledged appends | Answered reads | Committed splits | Aborted splits |
|---|---|---|---|---|---|---|
| 2bdc5b4 | 2 | 1.36 million | 17 million | 47 million | 353,000 | 9,000 |
| 78fdbf7 | 0 | 1,363,098 | 17,014,439 | 47,951,485 | 372,474 | 8,790 |
| 498157f | 0 | 1,362,740 | 16,994,119 | 47,922,596 | 372,349 | 8,820 |

The first run took 14 minutes on 16 cores. No answer was wrong, but two seeds did not recover; they
are the last two bugs below. The failure of commit 31a5505 is described there too. The last
two commits were each run once, in under two minutes on 20 VMs of 8 cores, with
`simulate_cluster --first-seed A --seed-count 5000 --jobs 8`. A seed took 0.08 to 0.17 s of CPU,
depending on the VM. The totals of these two runs nearly agree, so they are probably not 200,000
independent samples.

## Bugs found

| Bug | Frequency | Fix |
|---|---|---|
| The log and the shard server both defined `pagestore::ReplicaTable`, and the linker gave one the other's destructor. | every seed | renamed |
| A new log's leader reached a follower before its route did. The follower's replica was not recovering, so it never asked for a handshake, and the log ran on two replicas without any error. | 2.5% | an empty replica asks too |
| A store that lost an unpublished layer rewound, but its shard did not subscribe again if the log was idle or the shard sealed. | about 1% | `on_rewind` |
| A failing cache disk gave the client a permanent I/O error. | 1% | `kUnavailable`, which is retried |
| If the newest committed entry was not in the log's cache, live subscribers got nothing until the next commit. | 1.2% | they catch up |
| Replacing a lost voter went through four voters. If the new disk was lost too, two intact replicas could never elect. | 0.4% | the lost voter leaves first |
| A client whose retry timeout ended with its first attempt never refreshed its route. | 1 in 15,000 | it refreshes |
| A transient read error made a replica drop its last entry and count as a lost disk. Beside one really lost disk, no election was possible. | 1 in 10,000 | only a failed checksum drops it |
| A candidate's log was trimmed while it fetched entries, which failed an assertion. | 1 in about 15,000 | it skips committed entries |
| A leader that was not a voter added itself before the end of its recovery was durable. After a power loss it counted as lost, beside a destroyed voter. | 1 in 100,000 | it waits for the checkpoint |
| A client kept taking routes from a shard server that had missed its own removal, although a controller was up. | 1 in 100,000 | controllers are asked first |

The cause of the last one was a controller that failed before it had told a worker of its removal.
A shard worker now polls the controller's term, and after a change compares its routes with etcd.
Reloading a route after a fenced publication would not do, because an idle replica publishes nothing.

The fix for the read error has a price: an uncommitted entry that only one replica holds, on a
sector that stays unreadable, blocks elections until that node is stopped or its disk replaced.

Three failures were mistakes of the test. It judged ownership by an outdated map after a failed
recovery. It asked a destroyed server once per cutover, 10 s each, and ran out of its 60 s. And it
required the `is_disk_lost` flag to be clear in the log's own copy of a voter, which stays set when a
disk returns; it now requires that of the route, which decides, and still reads from all three.

A fourth flipped bits on one log server, and took another's disk in the next round. The first server
found its damage only at a later restart, so two of three replicas were damaged at once, and the log
rightly stopped. The test now restarts such a server and checks the recovery again before it goes
on. This shows a real gap: nothing scrubs the journal, so damage can stay unnoticed until a restart.

An independent review compared three of these replacements with the tests before them:

| Replacement | Verdict |
|---|---|
| The route's `is_disk_lost` | As strict. The check requires every voter to be in the route, and for such a voter the log uses only the route's flag. The comparison of voters ignored the worker index, before and after; it now includes it |
| Concurrent direct reads | As strict. The same replicas get the same reads, the same history check judges them, and the owners' reads and the 60 s are unchanged |
| The restart after flipped bits | As strict within a round, whose recovery is still checked before the restart. But no unnoticed damage reached the next round's faults any more. Half of these runs now skip the restart, and that server stays the only one that may lose data. Two damaged replicas are outside the fault model, and the cluster simulation does not test them |

The seeds also catch regressions: a change to ingest images gave wrong pages after a base backup in
about 0.7% of them, until commits b97374f and 5a86e1e.

Seed 55,113 of commit 31a5505 lost an acknowledged append. A log server returned with a former disk,
and was listed with two workers, one as a member and one as a leaving member. An appointment named
only the node, so both workers led the same epoch. The first fix let only the first listed worker
lead. That is unique only within one route revision, since the members change without a new epoch, so
the appointment now names the worker index too.

## After the redesign of the storage

| Test | Commit | Seeds | Passed | Failed |
|---|---|---|---|---|
| `simulate_cluster` | 353180f | 1 to 46,300 | 46,297 | 3: 9,872, 34,403, 42,619 |
| The same | 5750907 | 2,000 from 400,000 | 2,000 | 0 |
| The same | 3a1953b | 5,000 from 200,000 | 5,000 | 0 |
| The same, changed to overload every run | 3a1953b | 400 from 300,000 | 398 | 2: 300,243, 300,288 |
| `StorageModelTest`, three fault levels | 3a1953b | 5,000 from 10,000 | 14,993 | 7 |
| The same, two levels with faults | 5750907 | 2,400 from 20,000 | 4,800 | 0 |
| `CorruptionTest`, three tests | 3a1953b | 300 from 10,000 | 899 | 1: 10,054 |
| `LogFaultTest`, two tests | 3a1953b | 2,000 from 10,000 | 4,000 | 0 |

The first row is what 14 processes finished in 19 minutes, so 100,000 seeds have not been run on this design. It had 637,350 faults,
9.9 million acknowledged appends, 42.8 million answered reads, 198,038 splits and 82,703 merges. No answer was wrong. It counted no aborted
split, where 100,000 earlier seeds had 9,000; I did not find out why.

**One wrong page, fixed in 5750907** (model seed 11,787). An FSM read of a copied database took its chain from the current layers, but the
list of materialized copies from its older snapshot. In between, the deposed primary had discarded an unpublished materialization.

**One mistake of the checker, fixed in 5d75cde** (corruption seed 10,054). A fault replaced a request by an intact frame of another connection
with the same request ID. The client refuses such a page by its reply CRC, which the checker's direct reads did not check. Replies
other than pages have no such CRC.

These failures are open. None gave a wrong answer.

| Seeds | Failure | Cause |
|---|---|---|
| Cluster 34,403, 42,619, 300,243, 300,288 | Reading every key 5 s after an overload took 5.1 to 9.0 s | Probably that of seed 3,773 below |
| Cluster 9,872 | A shard server had another `cluster_uuid` after `metadata recover`, and refused to start | By reading, not reproduced: with an empty disk, it read the term just before the recovery erased it, and then created a UUID. Its old node record let it skip the check of the object store |

The model's seeds are fixed: [10,463, 12,386 and 14,533](bugs/bug-disk-cache-stays-empty-after-errors.md),
[11,615](bugs/bug-manifest-unloaded-during-read.md), and [11,383 and 14,838](bugs/bug-read-fails-at-rewind.md).

### Slow reads after an overload

Seed 3,773 of da20c16 took 10.8 s. Its index cache has 8 KiB, as in seeds 300,243 and 300,288, so one server answered only 140 nested
FSM lookups a second. The clients' backlog had deadlines of many seconds and kept it saturated. FSM reads themselves wait in the
queue of single reads, which stayed at 10 ms and refused none. Their lookups wait in the queue of batches, for 660 ms on average.
A read of sizes passes that queue several times, and 2,700 keys failed and were read again. With almost no extra reads, the run took 0.5 s.

I repeated its overload with eight other random sequences:

| Variant | Durations, s | Above 5 s |
|---|---|---|
| Unchanged | 0.9, 1.0, 3.2, 6.0, 6.7, 10.4, 10.8, 10.9 | 5 |
| Nested requests are refused above a delay of 50 ms | 1.2, 1.4, 2.7, 4.2, 4.95, 7.9, 9.8, 9.9 | 3 |
| Lookups use the queue of single reads | 0.9, 1.1, 1.2, 1.3, 1.7, 2.3, 2.4, 6.7 | 1 |

Neither is committed. The last is incomplete, and its cost to ordinary reads is not measured. A limit on the FSM reads in progress
is the next thing to try.

## Planted defects

With faults at uniformly random times or after a change of metadata, three defects were found by
only 0.3% to 1.2% of the seeds. I added faults within microseconds of an acknowledgement, and halved
the mean interval.

| Defect | Failing seeds before | After |
|---|---|---|
| `log.acknowledge_before_sync` | 2 of 600 | 6 of 535 |
| `log.skip_previous_entry_check` | 7 of 600 | 6 of 414 |
| `shard.skip_position_check` | 3 of 600 | 6 of 920 |

Only the first clearly gained. `controller.write_without_term` fails 1.5% of the seeds,
`log.vote_while_recovering` 7%, and the other nine defects of `make test` 40% or more.

Two hooks are not in that list. `log.commit_without_own_epoch` passed 1,500 seeds; with a fault that
cuts off successive leaders during their elections, it failed one of 2,000.
`metadata.publish_without_fencing` passed 1,500: the comparison of the pointer's revision remains,
and a deposed primary publishes correct data.
