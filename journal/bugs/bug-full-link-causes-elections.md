# A full link caused elections, and streams moved back and forth

Found when a model restored a [weakened test](../weakened-tests.md). Fixed in the simulator; not run on real links.

## How it showed

Every host sends 1.6 MB/s, and the leader needs 1.4 MB/s after it has delegated. Without any fault, six streams moved 12 to 26 times instead of 6
in 30 random sequences, and the leadership changed. With partitions of 1 s, reads took up to 4.9 s instead of at most 0.6 s.

## Causes and fixes

A trace of each host's send queue showed them one after another. Each row adds to the previous ones.

| Cause | Fix | Sequences that pass |
|---|---|---|
| Three background audits read 463 KB each from the delegate, which was then silent for 0.8 s. The controller sent a ping only after the previous reply and a pause, so a round trip of 0.2 s counted as 0.3 s of silence | Audits read 16 KiB at a time. The pings of a server that is up overlap | 6 of 20; all have 6 moves before the partitions |
| A returning follower got 600 to 800 KB in one request. The leader was suspected, and so was its successor, which sent the same | On a limited link, a catch-up has at most 100 ms of the peak replication rate in flight, plus the idle round trip | 21 of 24 |
| Back-to-back steps of an audit still raised reads from 70 to 190 ms | Each is followed by a pause of seven times its duration | 37 of 40 |
| When the delegate was cut off, streams went to the leader, because they still avoided the other follower for a stall 4 s earlier | While the leader delegates, each follower is avoided for 0.4 s instead of 5 s | 60 of 60; the longest read takes 0.26 s |

## What failed

- Limiting the window of all replication, not only of a catch-up, kept reads below 0.4 s but caused 12 to 16 moves. Probably the delegate then
  learns of commits behind its queued entries, as in [the alternation on VMs](../unreleased-work.md#open). That mechanism remains wherever a delegate's window is full.
- Socket buffers of 16 KiB, as in the other test of a limited link, gave over 50 moves before these fixes. That was not repeated after them.

## Cost

A server that keeps answering, but [up to 0.9 s late](bug-late-server-is-not-suspected.md), is no longer suspected. A follower catches up more slowly on a limited link of less than about 160 MB/s.
A background audit makes up to 16 requests for its window.

## Tests

`FailoverTest.FullLinksMoveEveryStreamToFollowerAndBack`, with its original workload and assertions.
