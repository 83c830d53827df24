# Scaling out on separate machines

## Problem

Throughput should grow at 80% of linear from 4 to 48 shard servers. [earlier-figures.md](earlier-figures.md#separate-machines)
has the method and the final figures. Each figure below is one run.

## The machines limit the measurement

The VMs' traffic passes through a single-threaded tunnel, which costs about one core for 100 to 300 MB/s.
One pair of VMs carried 30 to 240 MB/s, apparently depending on whether they share a site, and one VM
at most 570 to 720 MB/s. A log leader sends about four times what it accepts, so a 2-core leader
accepted 33 MB/s. On a 2-core shard server at 13,000 reads/s the store used 0.3 cores and the tunnel
1.0.

With so few nodes in a small cluster, its result depends on which VMs it gets: twelve equal clusters
served 54,000 to 97,000 reads/s. I therefore compare one large cluster with the same VMs divided into
small ones.

## Bottlenecks

1. **A replica that had not caught up was promoted.** On saturated 2-core servers a primary was silent
   for 0.3 s, its new warm replica took over 280 MB of log behind, and 77,000 reads timed out in one run.
   Pings now report such replicas, which replace only a failed primary. The report can be 1 s old. Only
   a simulated test shows the effect by itself.
2. **Placement herded.** Load enters a worker's cost 600 times as much as one more idle shard, and
   shows a placement only later. Twelve databases created together left 2 of 12 servers without any of
   96 shards, and the cluster accepted 155 of 252 MB/s with 60,000 failed reads. The placer now counts its
   own choices, with a half-life of 2 s. Afterwards 48 servers received 16.5 to 21.7 MB/s each; that run
   also had three times as many databases for each server.
3. **An overloaded writer collapsed.** It put up to 128 MiB on its connection. The newest appends timed
   out after 5 s while the oldest were being acknowledged, and it sent all again behind the first
   copies. One cluster of 12 shard servers accepted 245 MB/s, and three of 4 on the same VMs 378 MB/s.
   With a window of 16 MiB, and with item 2, the large cluster is no longer the slower one.
   **Not fully solved:** 6 of 144 writers of the saturated 48-server run still got no acknowledgement
   for 30 s. I have not found the cause.
4. **Catch-up reads the log once for each shard (unsolved).** A shard that moves, and a new warm replica,
   each get their own cursor over the database's whole log since their manifest. A worker's journal
   holds 256 MiB, which is 3 s at this load, so the cursors read the archive. In the run with a lost
   zone and 12 shard servers, one log server routed 25.2 GB for catch-up and 3.1 GB of new log. That
   saturated the object store, flushes timed out, and so the next replicas started further behind.
   The shards of one database should share a catch-up cursor.
5. **The S3 servers were saturated in those runs.** Each of six sent about 210 MB/s, several times what
   the log and shard servers received. I suspect that a distributed MinIO moves whole erasure blocks
   between its nodes for each range of 128 KiB, and did not verify it.

## Runs with a lost zone

| Run | Outcome |
|---|---|
| 48 shard servers, no warm replicas | In the docs. One of three history checkers finished, without violations; I ended the other two too early, during their recovery check |
| 12 shard servers, warm replicas of all shards created under full load | Reads had a p99 of 1 to 5 s before the fault, from item 4. 1.96 of 9.96 million reads failed and none was wrong. Three checkers found no violation |
| The same, warm replicas created under a light log | In the docs. Reads had a p99 of 40 to 225 ms before the fault. Afterwards some shards answered only from a replica that was 200 MB of log behind. I have not found why their caught-up replicas did not answer |

A client also sends every read that takes 10 ms to the second replica. After the cut the median read took
longer than that, so most reads were probably sent twice.
