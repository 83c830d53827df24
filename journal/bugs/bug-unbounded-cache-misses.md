# Cache misses overload a shard whose data exceeds its memory

Found by the benchmark `larger_than_memory.toml`. The diagnosis and the design are from unreleased work after 0.2.0, by a model.

## How it showed

With 8 GiB of pages on 1 GiB of memory, 16,845 reads failed, and 47,362 in another run. Reads took up to 10.9 s and commits 18.6 s, at 33 of 120 MB/s.

## Cause

The first guesses were the preload's backlog and the device. The hot server's counters showed a feedback loop instead, with a nearly idle device:

1. The scheduler stops counting a read after 2 ms, so misses in progress were unbounded. The loop drained their device reads without polling.
2. Each step of a merge waited behind them. Merges wrote 4 to 15 MB/s, and a miss grew to 25 blocks.
3. Their buffers filled the memory. The server purged its heap every 5 ms, and shrank its page cache.
4. Reads of a page whose first miss was still queued missed too.
5. Secondaries dropped their tails 2 to 3 times a second, and each time read the log again.

## Fix

- A store has about 192 reads of local blocks in progress. Further misses wait in a `MissQueue` before they take a snapshot or a buffer, and are refused after 2 s.
  Their wait slows the writer if most blocks are deltas, since that makes reads cheaper.
- Fetches do not count, and reads that have stalled for 2 s block no others. Neither an outage nor a blocked disk may stop the reads that do not need it.
- The loop polls after four rounds, and [a budget](bug-queued-reads-exhaust-memory.md) bounds the buffers.
- A secondary that drops its tail repeatedly waits 0.5 to 7.5 s before it resumes.

Making misses cheaper was tried first, and **more reads failed** (73,479), because the faster writer overloaded the same loop.

## Result

In the unreleased work the queue ended the failures: 62 MB/s and a read p99 of 91 ms, in one run. That version also had the cheaper misses, let concurrent misses of a page share
their reads, and limited the warming of secondaries. This one has none of the three. **The benchmark has not been run on this code.**

## Cost

Commit latency: after one wait of 60 ms the writer has a tenth of its rate, and recovers in about 0.6 s.

## Tests

`MissQueueTest` and `WriteBufferTest.SecondaryWhoseTailNeverFitsRetriesWithBackoff`.
