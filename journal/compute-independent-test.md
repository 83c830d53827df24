# Independent test of the compute

By a model that did not write it. All runs had PostgreSQL 15.18, 1 MB of shared buffers and a cache of 1 MiB unless stated, with the cluster
on the same 4 CPUs of a loaded machine.

## Wrong rows: halves of a page, written back out of order

**Problem.** The kernel writes back 4 KB at a time. If PostgreSQL writes a page while the writeback is at its middle, the new second half
arrives first. The cache then has the old header and the new tuples. The store is newer than that header, so the page was compared at its own,
old `pd_lsn`. The new tuples were in the old free range, which is masked, and the page was dropped. The first half was later merged with the
store's second half, which lacks command IDs and hints.

It was found by reading; the suites below passed with it. With `sync_file_range` on the second half, a cursor
returned a row that was inserted after it, and with data checksums the page became `invalid page`. A minute of updates and cursors under 50,000
random writebacks of halves also gave `invalid page`. It passed after the fix, with and without checksums.

| Option | Result |
|---|---|
| Mark entries whose last write was partial | Insufficient: one request can carry an old first half and a new second one. Not built |
| Never drop a page at its own LSN | Restores the thousands of residuals that this comparison removed. Not built |
| Always force a writeback before the drop | Locks the file and evicts from the kernel's cache. Used only with data checksums, which need it anyway |
| **Keep a residual if the old first half can mask state in the second** | Affects pages that are less than half full, or have a tuple at offset 4088 |

The first fix covered only the free range. A second test failed with it: a tuple at offset 4088 has `xmax` in the first half and its command ID
in the second. After an aborted delete, a new delete changes nothing else in the second half, and a cursor counted 99 rows of 100.
The cost in throughput was not measured.

### Review of these fixes

A second model listed each input of the comparison that comes from the other half, and found two more defects. Both tests failed first.

| Defect | Fix |
|---|---|
| The command ID of a multixact was kept only while a transaction older than `pd_lsn` ran, and `pd_lsn` is in the first half. After a lock, a savepoint and a delete, a cursor counted 199 rows of 200. Data checksums prevented it | The later of the written and the stored `pd_lsn` counts. The LSN of the read would keep such pages while any transaction runs |
| All zero pages were equal sources. A comparison that outlasted a write, a truncation and an extension dropped the new zero page, and a lagging shard could return the truncated content. Seen only with a fake store | A zero page has the number of its write |

`HeapPageCacheTest` models shared buffers, the kernel's halves and a WAL without command IDs. All 8 seeds failed within 13,000 steps before the first
fix, and pass 40,000 after it. It lacks index pages, pruning, checksums and truncation; their combinations with reordered halves were only read.

## Other defects

Each has a test. All but the last were seen to fail first.

| Defect | Fix |
|---|---|
| After a crash of its server, a compute checked for a successor and then opened a writer. It fenced one that started in between | The request names the epoch to replace. A later epoch without an append gets 1 s, because it can be the compute's own |
| A full cache disk ended the command at the next replacement, and systemd does not restart it | The replacement is repeated. It uses no transaction IDs, which are already aligned |
| `shared_buffers=1G`, or a mount point that the owner cannot reach, fenced the running compute and then failed | `postgres -C` checks both first. A port in use, or settings that conflict, still fail after the fencing |
| A `PREPARE` in the same WAL page or last segment as a record above 16 MiB could not be committed, and checkpoints failed | The log abridges such a record, so the compute keeps three of its pages |
| Root had to pass `--owner`, unlike for `--initdb` | The default is `postgres` |
| An SLRU segment that was not loaded before retention passed it stayed unreadable (found by reading) | The server is replaced |

## PostgreSQL's suites

They ran from Debian's source package, outside this repository. The kernel's cache of the test databases was written back and dropped every second.
After both suites came `pg_amcheck --all --heapallindexed --parent-check` and `pg_dumpall`, then SIGKILL, both again on a new compute, and `verify`.

| Database | Regression | Isolation | Compared pages | `pg_amcheck`, twice | Dumps | `verify` |
|---|---|---|---|---|---|---|
| No checksums | 217 of 217 | 115 of 115 | 115,052 | Passed | Equal | 0 differences in 16,505 pages |
| Checksums | 217 of 217 | 115 of 115 | 111,411 | Passed | Equal | 0 in 16,914 |
| Checksums; transaction IDs wrap after 6,000 | 217 of 217 | 115 of 115 | 111,745 | Passed | Equal | 0 in 16,440 |

The first two also passed before the fixes; the third lacked only the fix for offset 4088. The dumps omit unlogged rows and sequence positions. An
earlier wraparound run failed `tablespace`, because its imported configuration had `allow_in_place_tablespaces = on`. Two runs created one
`unexplained` residual each, which did not last. A later run dumped both pages of its only one: the written page had the store's first half and zeros
in the second, as when a new page is compared between the writebacks of its halves. The residual is then correct.

## Histories

`tests/compute/test_history.py` records three writers and two readers on every compute, also on replaced ones, and checks each response against the
final rows. Its 13 faults are kills, live replacements, pauses and partitions of the compute, two simultaneous starts, splits, kills of servers and of the whole
cluster, and flipped bits, truncation, deletion and a full disk for the cache. Seeds 1 and 2, with and without checksums, injected 208 faults:

| Acknowledged writes | Aborted | Unknown | Reads | Violations | Oldest stale read |
|---|---|---|---|---|---|
| 26,352 | 3,324 | 111 | 50,044 | 0 | 6.8 s, where `--store-timeout=8` allows 8.5 s |

A live replacement allows no stale read, and had none. The order of faults is fixed, but the interleaving of clients is not. The checker requires
that commits resume after each fault, not that no transaction fails.

The planted defect acknowledges a commit before its append. A full partition revealed it in only two of three runs: the likely cause is that all writers first
blocked on a cache miss. Its test now cuts off only the log, and waits for commits. Six commits by three writers
include three that began after the cut. The review removed two races: those commits had only the 8 s of `--store-timeout`, which is now 30 s there, and
the defect could lose the tables themselves, so the test first waits until the log has them.

## Plain use

With an 8 MiB cache, these worked: missing, existing and relative directories; a stale mount; every packaged extension; `CREATE DATABASE` with
both strategies; in-place tablespaces; `VACUUM FULL`; temporary and unlogged tables; a prepared transaction with 300,000 subtransactions; logical
decoding; `pg_basebackup`; `restore`; and the switch from a synchronous follower. Dumps were equal after a kill and after the restore.

Not tried: a caller other than root, the systemd unit, relations above 1 GB, real memory pressure in the kernel, and separate machines.
