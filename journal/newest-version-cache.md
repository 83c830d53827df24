# A local cache of newest versions

## Problem

With data of eight times the memory, `larger_than_memory.toml` held 26 of 120 MB/s. A miss read about 7 blocks, one from
each layer that had changed its page, and each block cost the serving loop 18 to 26 microseconds. Merging more often lowers
the count only by rewriting the history of hot pages, which no recent read needs.

## Options

A model of the layouts on a trace of 15 minutes, made before this work, gave these blocks for a miss and write amplifications:

| Layout | Data 8x memory | 2 TB on 64 GB |
|---|---|---|
| Layers alone | 7.7 / 3.2 | 9.2 / 11.5 |
| Fanout 3 | 4.3 / 5.3 | |
| Write-back of single pages | 1.0 / 5.5 | 1.0 / 7.6 |
| For each stripe, a base run | 1.0 / 5.9 | 1.0 / 10.8 |
| A base run and 3 delta runs | 2.5 / 3.3 | 2.4 / 3.6 |
| **A base run and 1 delta run** | 1.65 / 3.7 | 1.7 / 4.1 |

Only the last was built. These choices within it were reasoned, not measured against each other:

| Question | Chosen | Rejected, and why |
|---|---|---|
| Validity | A stripe states its chains through an LSN. Each read checks that against its snapshot | Invalidation on each barrier, rewind and repair: a node that is down misses the event and keeps its files |
| Owner | The worker, by database. Splits, merges and rewinds need no code | The store: each of those would have to hand over the files |
| Barriers | A stripe is never extended across one, and is built again | Applying them to runs: a second implementation of their semantics |
| When to absorb a layer | When a stored layer replaces it | When it is frozen: builds would have to read in-memory layers, and reads just behind the position would be below the cache's LSN |
| Pending chains | Immutable runs that the thread pool builds and merges | One growing allocation for each page, as in the prototype: it needs locks or work on the loop, and 16 bytes for each page |
| Disk layout | One immutable file for each run | One file with an allocator: it needs its own directory, checkpoints and erasure |
| What is cached | Stripes that are read | Whole shards: append-only tables would cost writes for nothing |

## Counts

`count_storage_work --workload bench/workloads/larger_than_memory.toml --period-count 3`: one shard of 1 GiB on a simulated
worker of 128 MiB, in periods of 30 s after 10 s of warm-up.

| Period | Blocks for a miss | Local writes for each byte of log | All writes, with flushes and merges |
|---|---|---|---|
| 1 | 1.71 | 2.40 | 4.20 |
| 2 | 1.73 | 2.40 | 6.48 |
| 3 | 1.70 | 2.45 | 4.23 |

These are the counts of the cache by itself, with the merge policy of a store that has none.

The prototype had 1.82 blocks and local writes of 2.1 with this budget. The index takes 12 bytes for each block, so at most
3.2 GB for the base runs of 268 million pages (computed, not run). Eight workers of 8 GiB admit stripes up to 12 GB.

## Timing

The one run of `larger_than_memory.toml` on an idle machine (16 s, a slow disk) **missed the target**: 27 of 120 MB/s, 100,965 failed
reads, 3.9 blocks for a miss, local writes of 4.5, and the hot loop 96% busy. It preceded two changes: the budget that no longer follows the
trimmer (below), and builds that overlap their reads and writes, three at a time. A likely cause is that the builds had not ended:
each of their waits costs an iteration of the loop that they are to relieve, and 8 GiB take over a minute at the 120 MB/s that the cache wrote.
Neither the cause nor the effect of those changes has been measured.

## Failures and wrong guesses

- **The flushed position is not the end of the stored layers.** A split child that inherits from a lagging secondary has a
  newer pointer than manifest, and the difference is in its in-memory layers. A build through the flushed position lacked
  those pieces. The comparison in the model test found it. The LSN now comes from the snapshot alone.
- **The cache keeps versions that the layers have dropped.** A long chain is gathered in steps of 512 pieces. One step ended
  among the cache's pieces below the retention LSN, and the next found nothing in the layers, so the read returned a wrong page. Each
  answer of the cache was right, so the comparison saw nothing, and the model has no chain that long. A differential test against
  stock recovery failed once: a visibility map page had exactly the bits of its last 512 records. The cache's pieces now never end a step.
- **Not every set of layers is a snapshot.** The merge of two shards reads through a temporary store with rearranged layers,
  and a child has old versions of its sibling's keys. Either could have started a build. Found by reading, not by a test.
- **The budget must not follow the cache trimmer.** At first it fell with the page cache to an eighth whenever the heap was
  above its limit. A run on overloaded cores, in which one server reached that limit, had 3.9 blocks for a miss and local writes of 3.9.
  On a large worker the index alone would have exceeded that budget, and removed the stripes. The page cache now shrinks first.
- **A warm replica's own misses are not enough.** It loads only pages that recur, so it now builds the stripes of all pages
  that its primary reads.
- The first mismatch that the comparison reported was its own: it did not resolve a copy barrier in the layers' chain.

## Not done

- A move builds the files again from the layers. A copy from the source would read less.
- A rewrite of a base run decodes and compresses its unchanged pages too.
- Batches of adjacent pages read the layers, and batches do not turn the cache on.

## Independent test

By a model that did not write the cache.

**A reverted cluster got pages of its abandoned history.** A stripe was identified by its database and LSN alone. After etcd,
the object store and the logs were restored from a copy, and `metadata recover --force` had run, other WAL took the same LSNs.
A shard server that had kept its disk used its old files. `tests/oracle/test_newest_cache.py` showed it on real processes.
The options were reasoned, not measured:

| Option | Verdict |
|---|---|
| Delete the files at each start | Every restart is cold |
| Name a source layer in each run | Merges replace layers within seconds, so most restarts are cold |
| Store the generation of the metadata | Simplest, but only a worker that has uploaded forces a recovery. If those disks are erased, a secondary keeps its files in the same generation |
| **A marker in the object store** | Reverted with the store. Costs an active worker one upload and one removal in 5 s, and a restart the files of the last 5 s. An erased disk leaves its empty markers behind |

**Why the comparison missed the wrong page of a long chain.** It compared the cache's pieces, which were right, and the
reader used steps only above a constant 1,024 pieces, which the model never reached. The comparison now also checks a read's final value, and that
threshold follows `chain_step_piece_count`, which the model draws from 1 to 12. With the earlier fix removed, the model now aborts in the new
comparison. The chains that background jobs load are still compared only as answers of the cache.
Its first alarm (seed 7035 with outages) was false: equal pages, but an earlier `history_start_lsn`, below the retention LSN, which the model accepts.

| Tried | Result |
|---|---|
| 1,000 new model seeds at each of 5 fault levels, with merges, branches, restarts, truncations and copies, before these changes | No failure |
| On real processes: zeroed, truncated and swapped files; files from before a truncation and a database copy that retention had passed; deletion of the database | Equal to stock recovery; the files are erased |
| A damaged control page in a layer, with the cache forced on | The cache served the bytes from before the damage, which is right |

Only read, not tested: the disk and memory budgets, and the rebuild of a key followed by a merge of shards. Not run: sanitizers.
One suspicion remains without a test: a manifest that is rebuilt from an older backup forgets the later rebuilds of keys,
so a stripe from before such a rebuild, if it still exists, would match the repair hash again.
A second reading speaks against it: that rebuild adds the findings of the later log again, so those keys are quarantined and rebuilt again, which changes the hash.

## Markers in etcd

Markers in the object store left one wrong answer, found by reading: a store that is reverted by copying over it keeps the later markers, so the cache files of the abandoned history stayed valid.
I first excluded that in the fault model, which is no fix. My second idea was the generation that `metadata recover` starts, but the table above already rejects it: not every revert needs a recovery.

The markers are now keys in etcd, one for each series. etcd is replaced whole or rebuilt empty, so no revert keeps a later one. An active worker writes one key in 5 s instead of making two requests to the object store,
and a restart during an outage of that store has its cache at once. The cost: caches are cold after `metadata recover`. An erased disk leaves one key of 60 bytes for each of its series.

The new test still read the abandoned pages after that change, so my reading had found only half of the bug. The store also keeps the later backups, layers and archive objects, and `metadata recover` accepted them although the log ended before them.
It now refuses a log that is shorter than its archive or a pointer. Only the recovery checks that. If no cluster backup is newer than the reverted etcd, nothing forces a recovery; the later archive objects then go unnoticed,
as after any rollback of a log's majority. A check in each election would make a restart depend on the object store.

## A revert that keeps the later archive objects

**A wrong answer was reachable.** On real processes, all disks were reverted to a paused copy while the store kept its objects. With a controller transaction after the copy, a cluster backup revealed that, and the nodes
refused to start. After 3 s of rest before the copy they started. The new log then archived other entries under the same indexes, and a read took whichever object sorted first. A shard that replays
from before the revert would ingest the abandoned entries, which are contiguous. The archive's test shows the wrong entries; a wrong page was not produced, because a journal keeps 1.5 GiB.

| Option | Verdict |
|---|---|
| Compare the store's markers with etcd at each start | Stops the whole cluster early, but one advance of a marker equals a crash before its transaction, and uploads continue without etcd |
| List the archive in each election | A restart would need the store |
| Compare with the journal before an upload or a trim | A listing for each log and start, or a change of the read-back's cached listing |
| **A read compares all objects that hold its first entry** | No request more unless objects overlap |

Every archived entry is in an object of the present history: the log uploads it in any case, and an equal name replaces the older object. So the only object that holds an entry is right, and only such an object is cached.
Of several, a read returns the common prefix, and fails with `unavailable` at a difference. `corruption` would let a repair give the entries up. The cost is a listing and one more read for each read inside an overlap, which
a failover can leave; it was not measured. `--from-archive` also reads the end of each overlap, because the abandoned objects can extend beyond the present ones.

The present object can be lost as well, or all log disks before the new history's first upload. Then nothing contradicts the abandoned objects. That takes a second loss after a revert of a log's majority, which is already outside the fault model.

### Independent test of the revert

By a model, on real processes. A paused cluster was copied, took 32 MB, and got its disks back while the copy was written over its store. It started, and took a shorter or a longer history. One run of each:

| Then | Shorter history (0.4 MB) | Longer history (60 MB) |
|---|---|---|
| A restart, or the loss of all shard disks | Right pages | Right pages |
| The loss of etcd, and `metadata recover` | [**Wrong pages**](bugs/bug-recovery-adopts-abandoned-publication.md) | Right pages |
| The loss of all disks, and `--from-archive` | **The abandoned history, without a warning** | Refused with `different histories` |

So the revert alone gave no wrong page, but a wrong page and a loss are still reachable with a later recovery. By reading, two more steps trust an abandoned object: the read-back accepts it in place of the present one,
and a release takes its last index and LSN, so it can pass present entries that are still within the retention window.
