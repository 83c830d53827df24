# A follower relieves a busy log by a fixed rule

## Problem

[log-delegation.md](log-delegation.md) let a leader hand all streams and the archive to its followers while a meter found its link to be the limit. On separate machines that oscillated, because delegation removes
the evidence for it: 65 changes in five runs of the main job, and 13,012 in one run of the fleet. Each change moved streams, and many of those started a catch-up. The meter was the worker's, so one busy log
delegated every log of its worker, and a new leader passed the state on to its own worker. Loopback was exempt, so no run on one machine showed any of this.

## Options

| Option | Result |
|---|---|
| More hysteresis in the meter | Not built. It would still behave differently on loopback, and still depend on its own effect |
| Followers always stream to all replicas | Measured earlier on one machine: the commit p50 fell from 2.85 to 2.21 ms, and the read p99 rose from 1.0 to 1.7 ms. [stream-loop.md](stream-loop.md) unloads the commit loop without that hop |
| Delegate every log | Not built. The secondaries of idle logs would probe their source every 2 s, which a stream at the leader never does |
| **From 4 MB/s, one follower feeds the secondaries and the archive** | Chosen. The rate of a log does not depend on the decision. Primaries, whose reads wait for the stream, stay at the leader |

The delegate routes entries before their commit, as the leader does, so a secondary that answers reads gets early frames.
A working delegate is never replaced. Followers that lag in turn every 2 s cause at most one change in 30 s (`delegation_rule_test.cc`).
My first rule gave the work back to the leader until the next appointment was allowed. That doubled the changes, and loaded the link that the rule is meant to relieve.

A delegation used to end only at a commit. That was harmless while it was rare. Now every log that was once busy would keep a delegate that may have stopped since, so a timer ends it.

The tests of a shared disk found a stall. The leader learns of the delegate's uploads only from the replies to its entries, so a writer that waited for the archive's credit was never woken, and lost 1 s each time.
That credit exists only for an archive on the journal's disk, where delegation relieves no link, so the leader keeps such an archive.

## What it costs

By the earlier counts of its traffic, the leader of a log with warm replicas sends 3.1 bytes for each byte of log instead of 4.5. On a limited link it sends about 2.2, where it sent 1.4 when it also delegated the primaries.
These figures are calculated. The rule has not run on separate machines.
So a leader whose link carries between 1.4 and 2.2 times its log kept up before, and is now the limit. The simulator shows it: a test in which only the delegation of primaries made the log fit
a link of 1.6 MB/s now had reads of 3 s instead of under 0.6, and was replaced. Compressed streams would bring the 2.2 down to about 1.9.
The entries of a busy log with secondaries are routed twice, at the leader and at the delegate.

## What is left

The link meter still decides on compression, and still exempts loopback. Streams are not compressed, and each worker of a shard server has its own.
