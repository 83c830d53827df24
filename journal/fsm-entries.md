# Stored FSM entries and resolved truncations

## Problem

A read of a free space map (FSM) leaf pulled the last update of each changed heap page from an in-memory index, or else by
replay ([fsm-values.md](fsm-values.md)). Two costs grew without a bound.

- **Truncations.** An upper page read the fork's size and its child at each truncation, and each of those read the earlier
  truncations again. After 100 truncations the root page could not be read.
- **A lost index.** After a split or a restart, concurrent reads each replayed the same thousands of heap pages.

## Design

- Ingest appends an unresolved *entry* for each piece that can update a slot. The list is complete by construction, so
  resolution is only an optimization, and no gap, rewind or overflow can make an answer wrong.
- Redo on outlines resolves the entries in place, on the thread pool. A flush stores them as one key for each stripe and leaf.
- A page without an outline is replayed once, by the background or by the first reader. Other readers wait for that result.
- A leaf gets an image after 1,024 pieces. Each truncation piece is replaced by an image, in log order.

It differs from the plan in three ways.

| Plan | Instead | Why |
|---|---|---|
| Retention waits for resolution | It does not | An entry above the cutoff can always be replayed, and the leaf's image at the cutoff includes the others |
| Keep the outline of a served page | Replay starts from the page cache | No work on the read path |
| Store outlines with each flush | Not built | About 300 bytes for each changed page and flush, estimated. A restarted shard therefore replays the pages of its tail |

## Steps

These are single runs on a VM with 32 vCPUs. The workload is `fsm_reads.toml`: 30 MB/s, 5,000 ordinary and 2,000 FSM reads a
second, a split and a restart. The first three rows are runs of 25 s on a loaded machine, whose load differed between them. No
read was wrong.

| Version | Log, MB/s | Failed reads | FSM p50, p99, ms | Ordinary p50, p99, ms |
|---|---|---|---|---|
| Pulled values | 6.1 | 24,054 | 30,671, 58,720 | 38,273, 45,237 |
| Entries | 30.1 | 0 | 4.7, 3,539 | 0.8, 14.6 |
| A replay also resolves the page's other entries in memory | 30.1 | 0 | 1.2, 11.4 | 0.4, 3.7 |
| The same for 40 s, on a quiet machine | 30.1 | 0 | 0.6, 2.8 | 0.2, 1.0 |
| On 64 shards | 30.1 | 343 | 0.5, 2,720 | 0.2, 1,196 |
| On 64 shards, without the limit on queued FSM reads | 30.1 | 0 | 0.6, 655 | 0.2, 1,008 |

On 64 shards, the slow reads of both classes are those of the 3 s after the restart. That was the catch-up, and not the missing
outlines: on 16 CPUs it took 5.5 s with FSM reads and 5.3 s without. With a shared catch-up cursor,
[1.7 s and 1.0 s](earlier-figures.md#fsm-reads) remain on 32 CPUs. Stored outlines could gain part of that, and are still not built.

The root page of a table with 100 truncations takes 0.04 s with `page get`, and its `export` 0.5 s. With 10,000 truncations
and 3,040 pages, on a very busy machine, they took 0.07 to 0.09 s and 15 s, and `restore` 3 s.

## Wrong guesses

- **The page cache suffices for truncations.** With values cached at each truncation but not stored, the first read took
  0.2 s, and every later one timed out. Probably the cache, which keeps one version of a key, then had only the newest.
- **A mutex suffices to share that work.** The waiters held snapshots without the layer that had received the images. 30 readers of 300
  truncations read 13,258 keys, and fewer than 3,600 once they took the current layers.
- **A primary keeps what it resolves.** Its claim of a writer term dropped an in-memory layer that had no new log entry.

## Limits

- Ingest costs more. `ingest` alone took 154 to 179 ns for each record, against 94 to 148 ns before, in three alternating runs with
  glibc's allocator. The cheaper leaf images are not in that figure. A profile of a server with 1.3 million records attributes about
  10 ns of each to `can_update_fsm` and 6 ns to adding the entry, from 21 samples. Neither was optimized.
- Layers of release 0.1.0 are rewritten once to get their entries. Adding these to a new layer would write less, but a rebuild of that
  layer from the log would lose them, and their absence would then mean "no update".
- A leaf is unreadable while the last record that can update one of its slots belongs to a quarantined version.
