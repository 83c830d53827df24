# The leader's sends, and pieces before the commit

## Problem

At 120 MB/s an append arrives every 750 us. The leader's loop polled in only 6% of its samples, and `sendmsg` took 34%:
two copies for the followers and eight frames for the shard workers. TLS was about to add to each of them.

Runs are single runs of the main job on an otherwise idle VM with 32 vCPUs; [thread-placement.md](thread-placement.md) has
the method.

## Moving the sends

| Option | Outcome |
|---|---|
| Shards stream from a follower | Not built: a follower's failure would then stall reads, and backpressure would need forwarding |
| A second event loop for the streams | Not built: the log's state would cross threads, also in the simulator |
| **The transport lends a connection's frames to another thread** (b0880ca) | Kept. No protocol changes, and it needs no lock |

With TLS and OpenSSL's cipher, in one series:

| Streams written by | Commit p50 | Commit p99 | Reads that waited for their LSN |
|---|---|---|---|
| The loop | 2.1 ms | 199 ms | 1,000 |
| Another thread | 1.4 ms | 2.8 ms | 75,000 |

The loop wrote the frames before the acknowledgement, so reads rarely waited. Now they race, and one read in eight waits about
130 us. 0dc3066 also moved the writes to the followers, and the client's own, to other threads. Iterations of the leader
above 500 us fell from 5 to 15% of its time to 0.2 to 1.3%; the commit p50 did not change beyond noise. Each of these threads polls
while it is busy, so the log servers now use about 6.7 cores instead of 4.5.

## Pieces before the commit

This was my main hope. The leader sent each entry's pieces as soon as they were routed, and the commit only named them by
position and CRC, so a shard never applied anything uncommitted. It is commit 0dc3066; 78f9e70 removes it.

| Read p99 of all shards, us | With | Without |
|---|---|---|
| OpenSSL's cipher | 799; 1,167 | 839 |
| ipsec-mb | 847; 1,055 | 647 |

The pieces are routed about 300 us after the append and take as long again to write, so they arrive no earlier than the
commit. They doubled the messages, and commit frames queued behind them. A slower journal, or separate machines, might change
that.

## TLS

The microbenchmark's 2 us for a read ([transport-security.md](transport-security.md)) understates the cost in the main job: the read p50 rises from
about 90 to 140 us, and the commit p50 from 0.7 to 0.9 to 1.2 ms. In its profiles the cipher runs at about 3 GB/s, not at the 10 to 19 of the
loop; I do not know why. Sending three records for each system call instead of eight lets the peer decrypt meanwhile. It gave a read p99 of
871 and 671 us against 1,503 and 871, which is kept but within the noise.
