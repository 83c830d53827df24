# Reads first on a shard server's link

## Problem

On separate machines (a232e011; links of 175 to 280 MB/s), `whole_log.toml` failed 232,819 reads. The hot server's loops were 42% busy, and its link sent 237 MB/s:
94 of replies, and the rest uploads and copies of layers. Its warm replica served 12% of the reads. There were three causes.

- A copy fetched 2 MiB at once, which is 10 ms of that link, and then paused for three times as long. Each worker did so by itself, so four of them could take the whole link.
- A client shared the reads of a *partition* from 12,000 a second on, and stopped below 6,000. A division into four therefore ended the sharing, although all partitions use one link.
- Each reply had 8 KiB, whatever the page held.

## Decisions

| Part | Choice | Rejected |
|---|---|---|
| The signal | The round trip above the least one seen, without the server's handling time and the backlogs of both loops. It needs no configured capacity, and is the same in the simulator | `TCP_INFO`, which the simulator lacks. The bytes queued in the process, which grow only after the kernel holds megabytes |
| Replies | LZ4 once a quarter of the reads have queued for 2 ms on the link, while the server's loop has less than 2 ms of backlog | Always: it costs about as much as a cached read (estimated), and most links are idle. Omitting only the hole: LZ4 includes that |
| Sharing | Also when reads queue on the link or at the loop, or after `overloaded` | Counting the rate for each server, which would need the link's capacity |
| End of both | A minute after the last evidence | At once: each remedy removes its own evidence, so it would oscillate |
| Copies | Parts of 128 KiB in the window of an `IoScheduler` for each peer. If four consecutive parts queue at the minimum window, or take 10 ms, copies use the object store for 10 s. This deletes `prefetch_bytes_per_second` and the pauses | A window alone: four workers with one part each keep a queue of 25 ms on a link with 20 MB/s to spare (calculated). A pause in proportion to the queue was written, and removed before it ran: a replica that lags fetches 128 KiB for each miss, at the priority of a read |
| Small copies | The first 32 MiB from a peer are exempt | No exemption: on a machine that is short of CPU, the move of a small shard would go to the store, which `test_s3.py` forbids (by reading; not observed) |
| A point read within a copy | It fetches its own chunk | Waiting, which would give it the copy's priority |
| Moves | A link is busy for the fraction of the last 10 pings that queued for 5 ms, and the limit is 70% as for loops. A shard with a quarter of its server's load still gets a warm replica | Refusing every move from a full link: sharing is its only relief, so the overload would be permanent |

## Results in the simulator

`FullLinkTest`, in virtual time, with 2,000 reads a second. Its links limit only what nodes send to each other and to clients, and not uploads.

| Case | Result |
|---|---|
| The link has four times the rate of the replies | No page is compressed, no read is shared, and all 13.9 MB of a new replica come from the primary |
| One link with 0.85 times that rate | No failed read; p99 2.1 ms. Compression saves 2,735 bytes a page |
| Two links with 0.45 times that rate each | No failed read; p99 33 ms |
| Other traffic keeps 5 to 25 ms queued on the primary's link | The primary sends 6.5 MB for a new replica, and the store 7.5. Of the former, 4.3 are the exemption of small copies, and 2.2 point reads of the replica, mostly during that copy. Without the exemption it was 0.67 and 13.2 |

**Two wrong guesses.** With two full links the p99 was first 195 ms. A replica that loses four hedged races gets no reads for a time that doubles up to 1 s, so the two exchanged the whole load in turn.
That time now stays at 20 ms while the winner is congested too. I had expected under 20 ms, and did not trace the rest.
The copies first compared a part with their own least round trip alone. That was measured behind the queue, so the primary still sent 3.0 MB; the limit of 10 ms corrects it.

## Results on separate machines

One run of `whole_log.toml` each, on different hosts, with an earlier state of this change that had both wrong guesses. The generator was short of CPU in both.

| | Log, MB/s | Failed reads | Splitting shard's p99, ms | The warm replica's share of the reads | Layers from peers; from the store, MB/s |
|---|---|---|---|---|---|
| a232e011 | 103 | 232,819 | 3,441 | 12% | 174; 7 |
| This change alone | **90** | 0 | 279 | 27% | 99; 114 |

The reads no longer fail, but **the writer was slower**, and throttled for 87% of the time. Compression saved 44% of each page that it got, and it got 55% of them. Catch-ups routed 315 MB/s.
The copies rose in sum, because nothing paces them any more. The store's read-ahead may have filled the link *into* the warm replica and delayed its streams (inferred, not traced).
The parts were not timed separately there.

## Results on one machine

No link is the limit there, so the change should cost nothing. `whole_log_journal_disk.toml --seed 52711 --duration 16` ran three times for each commit, alternately, on an idle VM with 32 EPYC vCPUs.
35b755df has every other change since a232e011 too; this one was not timed by itself. No read failed or was wrong, and latencies are in ms.

| | a232e011 | 35b755df |
|---|---|---|
| Steal, cores | **1.8**; 0.02; 0.25 | 0.01; **7.8**; 0.01 |
| Log, MB/s; above 120 after a backlog | 126; 120; 120 | 120; 131; 120 |
| Splitting shard: read p99 | 3.3; 9.0; 1.1 | 1.5; 84; 3.7 |
| All reads: p99 | 29; 1.0; 1.2 | 1.3; 67; 1.3 |
| Commit p50 | 5.4; 3.7; 4.1 | 4.0; 54; 3.6 |
| Commit p99 | 381; 9.0; 8.8 | 12; 1,008; 9.5 |
| Cores of the shard servers | 8.9; 9.3; 9.3 | 8.7; 9.2; 9.4 |
| Network bytes for each byte of log | 3.1; 3.7; 3.4 | 4.0; 3.2; 3.8 |

Each commit has two runs without much steal. In those, the splitting shard's p99, the commit p50 and the cores show no cost, while the p99s of all reads and of commits, and the network bytes, are slightly higher.
The counters of compressed replies and shared reads were not recorded, so a false detection of congestion is not excluded. [The main job](stream-loop.md#the-default-without-the-thread) shows no cost either.

## What is left

- Uploads and downloads of the object store, and catch-ups, have no priority on a link. The store's scheduler tolerates tens of milliseconds of queue.
- A warm replica still copies each flushed layer whose pieces it has already ingested. Writing the layer from its own memory was not tried: the files would have to be identical, or be local to the replica.
- A new replica still replays the log from its primary's flush. It could instead subscribe first, and adopt the flush that covers its first frame.
- Only single-page reads are shared.
