# A delegation that lasts while its log is busy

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
| From 4 MB/s, one follower feeds the secondaries and the archive, on any link (7a9204a4) | Built first. On one machine it took a core more and gained nothing ([stream-loop.md](stream-loop.md)), and on a limited link it relieves too little |
| **Both followers, from the first time that the link is the limit until the log is no longer busy** | Chosen; see below |

The delegate routes entries before their commit, as the leader does, so a secondary that answers reads gets early frames.
A working delegate is never replaced. Followers that lag in turn every 2 s cause at most three changes in 30 s (`delegation_rule_test.cc`).
My first rule gave the work back to the leader until the next appointment was allowed. That doubled the changes, and loaded the link that the rule is meant to relieve.

A delegation used to end only at a commit, so an idle log kept a delegate that may have stopped since. A timer now ends it.

The tests of a shared disk found a stall. The leader learns of the delegate's uploads only from the replies to its entries, so a writer that waited for the archive's credit was never woken, and lost 1 s each time.
That credit exists only for an archive on the journal's disk, where delegation relieves no link, so the leader keeps such an archive.

## The primaries have to leave a limited link

The first version kept the primaries at the leader on every link. Its leader sent 2.25 bytes for each byte of log, and 2.0 with [compressed streams](one-stream-per-server.md), where the link meter's delegation had reached 1.44.
I had accepted that, and replaced a simulator test whose link of 1.6 MB/s no longer sufficed. Then a run on separate machines measured links of 175 to 280 MB/s, and 120 MB/s of log would have needed 245.

| Option | Result |
|---|---|
| A follower streams to the primaries of every busy log | Not built. On a fast link it adds a hop to the reads, and makes them wait for one particular follower although a commit needs only the faster one |
| The same where a round trip takes over 0.5 ms | Not built. It has that cost between any two zones, and misses a slow link within one |
| **Once the meter has found the link to be the limit, and for as long as the log stays busy** | Built. The oscillation came from *ending* the delegation by the meter, whose evidence the delegation removes |

The leader then sends 1.44, one follower 0.65 and the other 1.2 (calculated from the measured parts). Both tests of limited links pass again with their former links and limits.
With a meter that changes its verdict every 3 s for five minutes, the delegation changes twice (`delegation_rule_test.cc`).
On separate machines it changed once in a run of `main.toml` and twice in one of `whole_log.toml`, against 18 to 41 times.
In the latter one follower had both roles for 30 s, because the other had lagged at the start. A returning follower now gets its role at once.

## What it costs

The entries of a busy log with secondaries are routed twice. A follower that lacks CPU for 0.3 s looks like a limited link, and then the primaries stay at a follower until the log has been quiet for 30 s.

Loopback is still exempt from the meter. Without the exemption and with the stream thread, the main job's bytes and commits on one machine did not change in three runs, so the meter did not fire.
Without that thread the leader's loop is 89% busy, which the meter would probably take for a limited link, and the delegation would then last. The simulator and any other address have no exemption.
