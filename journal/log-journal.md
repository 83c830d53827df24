# The log's journal and its commit path

## Problem

One worker writes up to 30,000 logs, one of them at 240 MB/s. A durable write to written blocks is
about 100 us faster than one that grows a file, so segments are recycled. Recovery must tell a torn
tail from corruption, and stale content from both.

## Format

These were decided on paper, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where per-log state lives | Checkpoint records in the journal, copied forward | A checkpoint file: tens of megabytes for 30,000 logs at each recycling |
| How a recycled file is identified | Sequence number and nonce in each frame | Renaming: a directory sync for each segment |
| Torn or corrupt | Each frame states the offset that was durable when it was written | "A valid frame follows": wrong with concurrent writes |
| After a failed write | Write the records again, from memory, to another segment | Failing until a restart: two transient errors would stop a three-server cluster |
| Who archives a slow log | Any replica whose journal needs the space | Only the leader: a follower with a busy neighbour would copy the tail forward again and again. The price is up to three uploads of such a tail |

## Commit path

Three runs each of `log_benchmark` with 64 KB appends, on an otherwise idle VM with 32 vCPUs.

The first version sent and wrote each append as soon as it was validated. The guess was that the
disk would be the limit. It was the leader's thread: 225 to 233 MB/s at one full core, so 240 MB/s
queued, with a p99 of 8 to 742 ms. Even the bare replicator needs 0.7 cores at that rate, mostly for
loopback TCP. In that state 1, 4 or 16 concurrent writes, no pre-written segments and busy polling
all overlapped, so those runs decide nothing; the default of 4 concurrent writes is untuned.

A profile of the leader, taken on a loaded machine: validation 24%, sends 23%, receives 12%, page
faults and `madvise` 11%, encoding the entry 7%, the journal 5%.

Three changes went in together: the appends of one socket read share their sends and their write;
the 16 MiB archive buffer is freed on the thread pool; and the cache shrank from 128 to 64 MiB. The
limit rose to 243 to 292 MB/s, and the p99 at 240 MB/s fell to 3.7 to 4.5 ms. Batching alone, measured
on the loaded machine, changed the leader's CPU time per MB from 3.3, 3.8 and 3.3 ms to 3.5, 3.2 and
2.8 ms, which is within the noise. Transparent huge pages with jemalloc's background thread made it
worse there (3.7 to 4.0 ms against 3.1 to 3.3).

The journal's write used to start only before the loop next polled, that is, after the router had
worked on the entry. `Disk::submit_queued` now starts it first. Its gain was not measured.

[leader-thread.md](leader-thread.md) continues this with the router attached, and removes the copies
for the followers.
