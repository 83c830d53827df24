# Benchmarks that show the cost of S3, of links and of each stage of a commit

## Problem

The benchmarks of release 0.4.0 ran on one machine, with a directory as the object store. They reported 120 MB/s, while the same program
[collapsed on separate machines](separate-machines.md), and archived only 79 to 112 MB/s behind S3's latency. Three blind spots caused that:

- A directory answers in microseconds, so a job that waits for one request after another looks fast. Nothing counted the requests.
- Loopback has no limit, so 7.7 bytes on the network for each byte of log cost nothing visible.
- The generator's one loop was 84 to 88% busy with reads, and each commit waited for it twice: 106 us before its send, and part of the 285 to 421 us of its reply.

## One model of S3

| Option | For | Against |
|---|---|---|
| MinIO behind a delaying proxy | A real server, which the tests have | It syncs and checksums on the cores and the disk that are measured, and needs a proxy and a second program for counts |
| The first prototype: Python, in memory | S3's distribution of latencies, and its rate limits | One thread, one host, and all objects in memory, where the main job stores tens of GB |
| The second: Go, with a gateway on each client's host | Grows with its hosts | A further toolchain. It took every copy to be empty, and had no batched deletion |
| **`tools/s3_model`**: Boost.Beast, one thread for each connection | The first one's model and the second one's layout. `pagestore bench` links it, so a workload needs no further process | It buffers each body whole |

A thread for each connection lets a delay be a plain sleep, and a client has at most 96 connections for each worker. With the latency on, 48 connections
and objects of 8 MiB in `/dev/shm`, it took **2.1 GB/s of uploads and served 2.6 GB/s**, on 4 cores that it shared with the client and with compilers (one run).
Uploads cost it 1.3 ms of CPU time for each MB, of which 95% was in the kernel, and downloads 0.5 ms.

The model derives the cause of a request from its key, so it needs no change of the servers, and also counts those of earlier releases.
It cannot tell a read-back from a miss, or a flush from a merge: the servers' own counters do that.

## A loop for the writer

Appends now run on a second event loop with its own client. The simplest form, two independent clients, would have changed the main job's figure: reads would learn of a split
from refusals, and lose the commit proofs, both of which a compute gets with its acknowledgements. So each acknowledgement carries its map and proof to the reading loop.
There is no option for one loop, which would be a second code path; a generator with `busy_poll` therefore uses one more core, and opens each database once more.
**Commit latencies from before this change are not comparable with later ones.**

## The deployment tool

The prototype printed rates of all metrics, from which the tables of [separate-machines.md](separate-machines.md) were assembled by hand. `deployment report` now prints them.
Its decisions:

- It has no means to run a command on another host. Every environment has its own, and actions that do not concern a host's role do nothing, so one command line serves all hosts.
- The time at which a server has finished a phase comes from its byte counters, sampled each second. Polling `shard status`, as `bench.time_breakdown` does,
  is exact, but opens idle shards and does not scale to 240,000 of them.
- A process is identified by its ID and its start time, and `erase` deletes only a directory that `start` has marked.

## What is left

- The tool has run only on loopback addresses; its prototype ran on up to 155 hosts.
- The limit of a phase counts only the log on one link. Disks and CPUs have no measured limit in the report.
- The model's rate limits apply to each gateway, and not to the whole bucket as S3's do.
