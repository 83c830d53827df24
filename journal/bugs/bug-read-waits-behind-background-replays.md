# After a restart, a read waits behind replays that no read needs

Found by `RestartTest.ReadDoesNotWaitForReplayOfOtherDatabases`, which failed on 2c0ddc23 with 2,646 ms against its 2,000. Fixed.

## How it showed

The test restarts a shard server with 100 tails, each of which occupies a link for 0.21 s, and reads one database 0.5 s later. To get other traces, 0 to 47 random numbers were drawn before its start.
It was no regression: a232e011 exceeded the bound in 6 of 48 traces, and 2c0ddc23 in 4 of 24. The test passed only by its seed.

## Cause

A log of the [admission's](../replay-admission.md) events in the slowest trace showed this:

1. The first four replies preceded all frames and were prompt, so each of those replays raised the limit when it ended, although later replies were queued behind their frames.
2. A source that sends one frame for over 200 ms counts as silent, so its streams moved to another one. Those replays also raised the limit, although their frames were still queued. It reached 9.
3. The read's stream moved three times. Meanwhile every free turn went to a replay without a read, so it was again behind several tails.

## Options

Durations of the read in the same 24 traces of the simulator:

| Change | Median | Maximum |
|---|---|---|
| None | 0.90 s | 2.66 s |
| A: an interrupted replay does not raise the limit | 0.69 s | 1.78 s |
| B: the limit does not grow while another replay's reply is late | 0.90 s | 1.78 s |
| C: while a read waits for a running replay, at most one replay without a read starts beside it | 0.90 s | 2.17 s |
| D: only replays with reads count against a replay with a read | 0.90 s | 1.66 s |
| A and B | 0.69 s | 1.68 s |
| A, B and D | 0.68 s | 1.63 s |
| **A, B and C** | **0.68 s** | **1.22 s** |
| All four | 0.68 s | 0.94 s |

D was left out, because it lets a worker run twice its limit. With A, B and C the maximum of 48 traces is 1.42 s. Nothing was measured on real processes.

## Cost and remainder

While reads wait for replays, the other replays proceed one at a time. C permits that one so that a read of an unavailable log cannot stop them.

A source still counts as silent while it sends a frame below 1 MiB for over 200 ms, which takes a link below about 5 MB/s. The simulator has no partial frames, so a change of that rule could not be tested there.

## Tests

`InterruptedReplaysDoNotRaiseTheLimit`, `LimitDoesNotGrowWhileAnotherReplyIsLate` and `OneOtherReplayStartsBesideReplayWithWaitingRead` in `ReplayAdmissionTest`.

## Other tests that had depended on the trace

Shifted in the same way, these `S3ClusterTest` cases are no longer near their bounds:

| Test | Traces | Largest value | Bound |
|---|---|---|---|
| `JournalStopsGrowingUnderOneLogOf400MegabytesASecond` | 40 | 1.56 times the target size | 2 |
| `JournalStopsGrowingUnderManyLogs` | 6 | 1.13 times | 2 |
| `CreationAndBranchTakeFewRoundTrips` | 12 | 15, 39 and 32 round trips | 18, 50 and 40 |
