# Reads of a shard that takes the whole log

## Problem

`whole_log.toml` had a read p99 of 1 ms in one run and of seconds in others, once with 11,754 failed reads
([split-in-place.md](split-in-place.md)).

## A backlog made each read more expensive

A run at 200 MB/s on a busy machine failed 306,214 reads. The sampled errors were `kOverloaded` from the
admission queue, which then served 1,400 reads a second. The worker spent 42% of its time walking chains in memory, and 16% in redo.

The page cache had one version of a page, and the image builder keeps that of a hot page current. A read that
had queued for a few milliseconds was below it, so it started from an image, and its result was not cached.
Beyond 1,024 pieces it also walked the chain twice. A short stall therefore lowered the capacity below the load.

Such reads now keep a second version, and each starts from the previous one's result. Checkpoints every 16
entries instead of 64 let 16 segments of a chain load at once. The two were measured only together. Clients
also no longer fail reads during a finite backlog; both rows have that change.

Three alternating runs of 15 s at 120 MB/s, on an idle 32-core EPYC without AVX-512. The second pair was profiled,
and its virtual CPUs waited 12 and 26 s for the host; the others 0.6 to 4.7 s.

| Code | Log, MB/s | Read p99, ms | Longest read, ms | Walking chains | Failed reads |
|---|---|---|---|---|---|
| One version | 111, 58, 75 | 199, 250, 2,949 | 1,402, 1,174, 7,173 | 7% | 0 |
| Two versions, and the prefetch | 106, 87, 116 | 101, 145, 126 | 190, 287, 316 | 2% | 0 |

That ends the collapse, but the worker is still saturated and slows the writer. At an offered 200 MB/s it took
110 to 117 MB/s.

**A wrong guess: that a cheaper read would be enough.** The remaining profile is flat. Redo is 11 to 14%, gathering
chains 10%, ingest 8 to 9%, sending 6 to 8%, CRCs 6% and copies 6%; no other function has more than 4%.

## A second core

| Option | For | Against |
|---|---|---|
| Build in-memory layers on another thread | No change for clients | Gains at most the 9% of ingest |
| Serve hash sub-ranges on several workers of the server, or hand a child to one | Needs no second server | Caches, files and placements belong to one worker of a server |
| Share the reads with the warm replica (built) | It already ingests everything, on another server, and doubles the page cache | Its failure now delays reads too. It helps only a client that is fast by itself |

A client that sends 12,000 single-page reads a second to a shard sends half of the keys to its first secondary, which
declines them while it is cold or behind. The keys are divided by a hash of the page. Dividing them at the median stripe would
match a later split, but the primary would then see only the lower half of the load and choose a wrong cut.

In the simulator the busier server's share of 14,000 reads a second is below 0.6. One pair of runs on a busy machine,
with an older client in the first, took 37 MB/s without it and 59 MB/s with it.

## The worker's time with shared reads

One run of `whole_log.toml` without its split, for 14 s on a shared EPYC with AVX-512 at a load average of 22, held 120 MB/s
with a read p99 of 0.3 ms and a longest read of 10 ms. It had all three changes below. On the busier worker, assuming
half of the reads, each took 4.2 µs to send, 3.5 of redo, 1.6 to gather from memory and 1.7 to decode layers;
ingest took 43 ns a record. At load averages of 56 to 136, five runs took 65 to 128 MB/s with a p99 of 19 ms to 2.3 s,
so these runs cannot compare code.

The first two rows are from `storage_benchmark` on a busy machine, with the variants running together on one core, three times.

| Change | Profile samples before, after | Kept |
|---|---|---|
| Load a chain's newest segment together with the older ones, and reserve its vector | Gathering: 224 to 239, 175 to 192 (together with the next row, which alone gave 231 to 261) | Yes |
| Prefetch payloads eight pieces ahead of redo, and reserve the vectors of stored pieces | Redo: 113 to 123, 119 to 135 | No |
| Collect jemalloc's thread caches every 1 MiB instead of 64 KiB | The allocator takes 1 to 6% of a core; no controlled comparison | No |
