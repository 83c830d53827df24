# Retention in steady state

A later run on an idle machine was flat at the full rate; [benchmark-runs.md](benchmark-runs.md) has it. Its commit p99 of
55 ms fits the suspicion that removing objects stalls the disk ([thread-placement.md](thread-placement.md#what-remains)).

## Problem

`steady.toml` keeps 30 s of history. In every run at a quarter of its size, the archive started to grow
after 60 to 110 s, and two runs had read timeouts ([layer-writes.md](layer-writes.md#steady-state)). Before
the retention LSN advances, each changed page of the free space map (FSM) needs an image at it, and so the
last update of each changed heap page. The heap owners answer from their [index](fsm-values.md), or else
replay the page. 4 to 16% of the lookups were replayed, whatever the size of the index.

All runs here are single runs on tmpfs, on a VM with 32 AMD EPYC vCPUs at a load average of 60 to 320. The
counters are meaningful, and the latencies are not.

## Cause

Temporary counters showed that nearly all replays were for pages that the index lacked, although it had
evicted none, no redo had failed and its queue had not overflowed. The replays were on the **secondaries**.

A client repeats a read on the next replica after 10 ms, and a lookup of 256 pages can take that long. A
secondary starts when its shard gets busy, after the preload, so its index is nearly empty. It replayed
each page twice, at the old LSN and at its position, on an event loop that also runs a primary. That made
more lookups take 10 ms. Retention also requested all heap pages of an FSM page at once, so requests timed out and its step
started again.

My wrong guesses were the eviction of old updates, overflows of the queue, and a record type that redo on
outlines cannot handle.

## Changes

| Change | Effect |
|---|---|
| The index drops updates below the retention LSN as it adds new ones. Before, it filled up and then dropped half of each page's updates, also those inside the window | None seen: no run was long enough to fill it. A unit test checks the size and the coverage |
| Retention has one request in flight for each of 8 FSM pages, without the pauses of a background image. Its scan is parsed on the thread pool, and each key is imaged once | Not measured alone. With it and the first change, 5 to 20% of the lookups were still replayed |
| **FSM lookups are repeated on a secondary after 1 s** | At 30% of the size, in the first 30 s: from 18,462 replays among 569,000 lookups to 0 among 547,000. Retention keeps up |
| A request searches the index for all its keys at once, in slices of 15 us. Before, each key waited for a turn of the read scheduler, and each 32 keys for a job of the index | Not separated from the machine's load; see below |
| A secondary makes 16 times fewer FSM images | Together with the previous change, about half the lookups: 12,000 a second instead of 23,000 |

I also ran large jobs of the index at normal priority. No queue overflowed with or without that, so it was
not kept. Imaging FSM pages at each sampled LSN while it is recent was not built: it needs the samples in
the route, and would not have removed this cause.

## Results

At 30% of the size (36 MB/s) for 120 s, with the first three changes and a split at 60 s. No read was wrong
or failed. Write amplification was 1.35, and the highest space amplification 1.36.

| Seconds | Archive MiB | Layer MiB | Shard servers' resident MiB | Highest ingest lag, ms |
|---|---|---|---|---|
| 30 to 40 | 767 | 1,906 | 3,672 | 85 |
| 50 to 60 | 810 | 1,956 | 3,832 | 61 |
| 70 to 80 | 895 | 2,440 | 4,241 | 40 |
| 90 to 100 | 783 | 3,081 | 4,477 | 27 |
| 110 to 120 | 895 | 2,361 | 4,557 | 12 |

The layers grow after a split until the parent retires. Resident memory follows the caches, which were
far below their budgets. With all changes, a run of 200 s at a load average of 125 reached 29 of 36 MB/s.
No read failed, and after the first 40 s the archive stayed between 568 and 877 MiB and the layers between
1,840 and 2,336 MiB.

The loaded machine could not sustain the full rate. With the first three changes, at a load average of 80,
the log reached 75 to 127 MB/s and no read failed in 108 s, but the lookups fell to 10,000 a second and
retention made no image for 30 s. That led to the fourth change. With it, at a load average of 100 to 165
and 30 to 60 MB/s, retention went on making images until well after the split. The generator fell far behind
its schedule there, and about 4,000 reads failed from the split onwards, whose errors I did not capture.

A last run with all changes, at a load average of 75 to 100, reached 77 MB/s and was **not flat**. The
generator sent its reads a median of 73 s late. Retention made almost no image for 60 s although nearly
no lookup was replayed, and the archive grew from 1,865 to 6,131 MiB before one step cut it to 2,940. Ingest
lag reached 11 s around the split, and 31,000 reads failed; those with a recorded error had timed out. I did not
find which part of the step was slow. It waits for flushes and scans on low-priority threads, and gathers
candidates in slices of a busy event loop.

## Limits

- The children of a split start with an empty index, and replay each changed heap page on its first lookup.
- With a window of hours the index cannot reach the retention LSN. A step, 16 to a window, then replays each
  heap page that changed since its FSM page's last image.
- A lookup waits for the running job of the index, which has a low priority.
