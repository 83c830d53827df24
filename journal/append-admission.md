# One owner for the admission of appends

## Problem

An append passed ten limits in five modules. Three of them polled every 2 ms while they held the leader's mutex, and a fourth every 100 ms. From reading the code:

- `open_writer`, a split's map change and a compute's files queued behind a throttled append, for up to 5 s each.
- The limits were checked for the first append of a batch only. So any wait for a shard switched batching off for 1 s, just when the system was short of CPU.
- Two limits were the worker's totals. One log that filled the waiting memory or the journal's queue stopped every log of its worker.
- Nothing recorded which limit, or which shard, had delayed a writer.

## Options

| Option | Result |
|---|---|
| Keep the loops, and move them before the mutex | Not built. Each waiting append would poll, and appends would lose their order |
| Count credits down, and let consumers add to them | Not built. Every refused, repeated or replaced append has to return its bytes to each consumer, and a new leader starts with no balance |
| **Compare positions** | Chosen. A consumer's allowance is a position in the log or a bound on its backlog. A credit only adds its bytes to the end of the log until its append is proposed, so dropping it needs no bookkeeping |
| Equal shares of the worker's resources | Not built. It needs the number of active logs, and leaves most of the resource unused by a single busy log |
| **A dynamic threshold,** as in the shared buffers of switches | Chosen. A log may hold four times what is free. With a factor of 1, a single log would get half of the journal's queue, which at 120 MB/s is just the 0.5 s of lag at which its leader is replaced |

A denial names its cause, and the time at which it ends without any event: the refill of a shard's token bucket, or the expiry of its report. Commits, uploads, reports and the journal's writes and releases wake the queue.
The control laws of [backpressure.md](backpressure.md) are unchanged, because their tests are the only evidence that they do not oscillate. So a shard's credit still has three inputs.

At most two batches hold credits at a time. Without that bound, everything that a writer has sent would be admitted on one old report, and wait at the mutex instead.

One trap: a call that is granted at once overtakes a waiter that has been granted and has not resumed yet, and the writer then gets `conflict`. Only the first call in progress may therefore complete without suspending.

## Counts

In the simulator, from `append_admission_test.cc`. The earlier figures follow from the code.

| | Before | After |
|---|---|---|
| Events while an append waits 200 ms for a shard | 200 or more | At most 10, in the whole cluster |
| `open_writer` behind a throttled append | Until that append passes | One commit |
| An append of a light log, while another log fills the journal's queue | Waits for the disk | One commit, by the followers |
| The same, while another log fills the waiting memory | Refused | Accepted |

`CommitTracker` has the commit rule without I/O. It asserts, for each voter, that the durable index is at most the synced index, and that at most the leader's last index.

This change was not timed by itself. The rows "One loop" of [stream-loop.md](stream-loop.md#times) include it.

## What is left

The presence of writers is still spread over `leader_compute_files.cc` and `leader_marked_writer.cc`. The waiting memory is not yet part of the worker's `MemoryAccount`.
A shard whose loop is saturated by reads still slows the writer, if ingest takes 5% of that loop.
