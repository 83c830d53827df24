# Background I/O on a journal's device

## Problem

With retention cycling, release 0.1.0 had a commit p99 of 55 ms. The file system discards freed blocks, and a durable write waits for
whatever the device has queued. The collector and the log's release each removed 16 files at once.

## Options

| Option | Outcome |
|---|---|
| Pace the callers that remove files | Not built. There are five, one layer of 100 MB is already too much, and blocks are freed at the last `close`, often in another process |
| Rename into a trash directory, and shrink there | Not built. It needs cleaning after a crash, and would truncate layers that other processes still read in place |
| Recycle layer and archive files | Not built. The controller removes what shard servers write, and a reader may still hold the file. It would also save the discards themselves |
| **Unlink at once, keep the descriptor, and shrink it in steps** | Chosen. It is in `Disk`, so it covers every caller, and a crash leaves nothing. A write lease proves that no other descriptor exists |
| A write budget for each process | Not built. It would slow a shard server with its own device, and four processes would still write at once |
| A lock for each device, with one write in flight | Not built. A paused process would hold it |
| **A lock-free schedule in shared memory, used only while a journal is written** | Chosen. Its rate is twice the recent demand, so it needs no setting |

## Results

`steady.toml` shortened to 1 GiB, 4 s of retention and 22 s, with a split. Commit 37027a1 has the switches. The variants ran in turn on an idle VM with 32
vCPUs, whose one disk took 660 MB/s. Times are in ms. An asterisk marks steal: 0.8 and 0.3 cores; the others had below 0.05.

| Variant | Commit p50 | Commit p99 | Commit p99.9 | Read p99 | p99 of the floor beside the load |
|---|---|---|---|---|---|
| No pacing | 2.0*, 1.2, 1.3 | 38*, 61, 79 | 83*, 113, 156 | 3.9*, 2.9, 3.3 | 30*, 53, 49 |
| Paced removals, 1 MiB a step | 1.3, 1.3, 1.3 | 5.3, 5.0, 4.4 | 24, 11, 9.0 | 1.3, 1.1, 1.0 | 5.6, 5.6, 5.2 |
| **Also paced writes** | 1.3, 1.3, 1.3 | 3.9, 4.4, 3.7 | 10, 10, 10 | 1.1, 1.3, 0.9 | 4.9, 4.9, 4.6 |
| The same, 256 KiB a step | 1.3, 1.6*, 1.3 | 4.7, 10*, 4.4 | 13, 17*, 11 | 1.1, 2.1*, 1.1 | 5.1, 7.4*, 5.4 |

- Paced removals gain a factor of 12, and paced writes a further fifth, which is about the spread of the runs. I had expected smaller steps to help; they do not.
- **The targets of twice the idle floor (p99 0.9 ms) and a p99.9 of 3 ms are missed.** The device is the bottleneck: a bare replicator on the same disk at the same time
  is slower than the log. The journals write 470 MB/s, the layers 190 MB/s, and retention discards as much as the layers and the archive write.
  What remains is a separate journal device, or fewer bytes.
- The costs are space that returns about 5 s later, and 0.2 cores of the shard servers. The preload took 2.1 to 2.3 s with pacing and 2.2 to 2.8 s without.
  A burst after a quiet period starts at 260 MB/s.
- Both mechanisms were measured only on ext4 without a file system journal. With one, ext4 issues discards at its commits, which may batch the steps again.

## The split that did not happen

0.1.0's benchmark left automatic splits on, and the controller refuses to split a shard that it has already sealed. Shard 1 averages a third of a worker's capacity, and
half of it for 15 s caused a split; I infer that the drifting hot pages took it above that within 300 s, and did not repeat that run. The benchmark now turns automatic
splits off if its timeline has a split. All twelve runs above completed theirs.
