# Idle shards

## Problem

The first run of the whole fleet missed three targets: 12.8 KB for each shard, 299 ms for the first
read of an idle database, and a CPU use that did not settle. A run at a fifth of the size (48,160
shards, default cluster, ext4) showed why. Every shard was a replica with a store and a subscription,
and the 43,200 idle ones each had about 16 KB of pieces. Each of them claimed a writer term in etcd,
and a minute later wrote a layer and a manifest (four syncs) and a second etcd transaction. That took
5 cores for a minute, and delayed the journals' syncs on the same disk. The controller then polled
every database for 150 s after its last change, and each shard worker read 10 routes a second from
etcd after each change of controller.

All figures below are from a machine that other work kept at load averages of 45 to 400, so CPU
seconds, bytes and counts are comparable, and latencies are not.

## Decisions

- **An idle shard closes.** It keeps its manifest pointer, so that opening needs no I/O and etcd
  stays off the read path. Closing loses exactly what a crash loses, which the simulator already
  covered; its seeds now draw an idle timeout from 20 ms to 2.6 s.
- **A short tail stays in the log.** Flushing before closing would have kept the 216,000 tiny layers.
  The price is that the first read needs a log replica. The limit counts entries as well as bytes,
  because each entry can be one read of the journal. Both paths exist, and a cold read takes the
  same time on either: p50 3.6 ms from the log and 4.0 ms from layers.
- **The log's leader watches, not the controller.** The controller already learns of every commit
  from its pings. But a database that is written and not read while the controller is down would fall
  behind without bound, and its next read would time out. This alternative was not built.
- **One rule, in the log.** The shard cannot measure its tail: LSNs say nothing about an import, or
  before the first record. Asking the leader also avoids a loop in which the shard closes and the log
  at once opens it.
- **The controller sends the list of a worker's databases** once in a term. With 1,000 servers the
  workers' own audits would have been 10,000 etcd reads a second.
- **Shards report their publications,** so a database gets one round of retention after a change
  instead of five.

## Gains

A fifth of the fleet on the default cluster, with 80 s of load. CPU seconds are from the start until
three and a half minutes later. The second column has closing, the inventory and the single round,
which were measured only together.

| | Before | After |
|---|---|---|
| Manifests written | 42,760 | Only those of the 4,960 active shards |
| CPU seconds of the controllers | 81 | 29 |
| CPU seconds of etcd | 124 | 77 |
| Cores of the controllers and etcd, 2 minutes after the load | 0.2 to 1.4, in waves | 0.10 |
| p50 and p99 of commits | 65 ms, 3.8 s | 1.4 ms, 35 ms |

Memory took three more steps, each measured on servers with 4,816 shards, per shard:

| Step | Heap in use | Resident growth |
|---|---|---|
| Closing, and an idle process purges its heap and its prefaulted headroom | 10.8 KB | 15.6 KB |
| Sleeping pool threads flush their allocator caches; receive buffers start at 32 KiB | 6.3 KB | 9.7 KB |
| Routes without an open replica are stored encoded | 4.1 KB | 6.0 KB |

The purge by itself: without it, a server of 12,000 closed shards had 100 MB in use and 575 MB
resident, of which 250 MB were huge pages, and still 420 MB a minute later.

## One thousand servers

The control plane ran with 1,000 real shard server processes ([deploy/sizing.md](../deploy/sizing.md)). In a
first attempt the controller took 0.33 cores with 354 servers, pinging each ten times a second and polling
in between. Shard servers of a large fleet are now pinged up to four times less often; with both changes
it takes 0.16 cores for 1,000.

Losing a zone is slow: 80,004 shards took 146 s. etcd used 175 CPU seconds for 190,274 requests, because
666 workers each read their few new pointers one by one, and the controller's transactions waited among
them. In one sample, 30% of the controller's time went into connecting to the dead servers. Not tried:
sending the pointers with the routes, delaying the reads of idle shards, and a longer backoff for failed
servers.

## Wrong guesses, and bugs that tests found

- I expected the routes to be most of the 10.8 KB. The heap profile found only 13 MB of the 45 MB
  that jemalloc reported as allocated. The rest was in the caches of sleeping pool threads, which had
  freed the in-memory layers.
- Closing alone left the claims: a store claimed its term at its first piece, also after each
  opening. The new simulation test counted one pointer where it expected none. A store now claims at
  256 KiB or at its first flush. Below that, it cannot flush to its disk during an outage of etcd.
- A split test stopped ending when a restart became 500 ms slower. The cause was older: a catch-up
  cursor read ahead while it routed, so under a steady writer each read ended one entry before the
  commit position, and the child never became live. It no longer reads ahead near the end.
- The controller used 0.5 cores at a fifth of the fleet. Part was busy polling between its pings,
  which it no longer does. In the whole fleet, 47% of its time went into handling the same sample of
  24,800 active shards ten times a second; it now does so twice.
- In the first whole run after these changes, reads took seconds and the generators sent up to 29 s
  late, with 2.2 cores between them. The kernel's autogroup scheduler shares contended CPUs by session,
  and each server has its own, so 300 generators counted as one process. With a session each, their
  preloads starved a log server until it was declared failed, so that was removed again.
- Two whole runs on the loaded machine ended when a creation had taken 30 s, with the misleading error
  "no handler". After each "still running" of the controller, the client had asked all 50 shard servers.
  It now asks the controller again, and for up to four times as long.
- Loading a worker's routes had a timeout of 500 ms for one reply of up to 30,000 routes, and then
  scanned etcd. They now come in pages of 512.

## Routes after the loss of a zone

The controller now holds back the routes of idle databases until the failover ends, so that each worker reads its new pointers in a
few full batches, and it pings failed servers less often. Sending the pointers with the routes would have needed a change of the protocol, and
the same reads in the controller. With 250 servers and 20,000 lost shards, on a busy machine, one run each:

| | etcd requests until all are placed | Duration |
|---|---|---|
| No deferral (a quarter of the run above) | 47,600 | |
| Deferral while more than 512 repairs wait | 7,414 | 12.1 s |
| Deferral to the end | 931 | 9.0 s |

I had expected the last 512 databases not to matter. In the last run the controller spent 1.0 s on forming and applying its transactions,
and etcd 4.6 s in all. Overlapping transactions would hide only the first, and each would have to be conditional on the previous one; not built.
