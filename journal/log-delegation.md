# A leader whose link is the limit

## Problem

The leader sent 4.5 bytes for each byte of log: 2.2 to followers, 1.7 to shards and 0.6 to the archive. On VMs that send about 200 MB/s on
one connection and 350 MB/s in all, the main job collapsed.

## Detection

| Signal | Outcome |
|---|---|
| An option | Rejected: an operator would have to know |
| Bytes queued for the socket | Not built. It shows only once the kernel's 4 MB are full, and says nothing about when to change back |
| The kernel's TCP statistics | Not built. The simulator has none |
| **Round trip, less the follower's handling time and the shortest round trip** | Chosen. The union of these intervals is the link's busy time, whichever traffic causes it |

A follower that lacks CPU also looks like a slow link. Loopback is exempt for that reason; between machines the mistake costs 30 s of compression.

## Steps

Eight VMs with 8 vCPUs, chosen from twelve for their links, with MinIO and TLS. Round trips take 2 ms, and single VMs lost up to 1.2 cores
to steal and stalled for 200 ms. Each row is one run, and none is omitted. No read was wrong or failed. Times are p50 / p99 in ms. "Sent" is the busiest log server's
bytes for each byte of log.

| `main.toml` at 1 GiB for 20 s | MB/s | Commits | Reads | Sent |
|---|---|---|---|---|
| Release 0.1.0 | 89 | 3,300 / 5,600 | 29 / 348 | |
| The leader compresses; followers stream and archive | 115; 99 | 242 / 860; 2,300 / 4,100 | 10 / 37; 11 / 49 | 1.56; 1.84 |
| The writer compresses | 120; 120 | 16 / 102; 11 / 178 | 13 / 262; 10 / 100 | 1.54; 1.64 |
| A lagging delegate is avoided for 0.4 s, not 5 s; MinIO's receive window is 400 KB | 120 | 15 / 483 | 11 / 170 | 1.44 |

| `main.toml` | MB/s | Commits | Reads | Splitting shard's p99 | Sent |
|---|---|---|---|---|---|
| Release 0.1.0 | 78 | 6,200 / 11,500 | 11 / 79 | 115 | |
| All changes | 120; 116 | 17 / 145; 17 / 1,380 | 12 / 128; 17 / 496 | 50; 67 | 1.58; 1.95 |
| One follower's link carries only about 90 MB/s, and it never catches up | 119 | 17 / 729 | 13 / 319 | 39 | 2.43 |
| Warm replicas copy layers from S3, not from their primaries | 115 | 58 / 1,570 | 41 / 426 | 2,080 | 1.53 |
| No warm replicas | 80 | 4,000 / 10,900 | 38 / 1,060 | 231 | 2.22 |
| Bare replicator and read server, alone, three times | 120 | 10 to 12 / 25, 49, 31 | 3 to 6 / 14, 14, 117 | | |

- **I first compressed on the leader, and that was not enough.** The writer's socket held 3.9 MB while the leader answered in 6 ms: the writer's own link was
  the limit. The writer now compresses when the leader asks, and the leader stores those frames. It still compresses for other clients.
- LZ4 gives 0.66 of an entry, so the leader sends 1.44, one follower 0.86 and the other 1.58. The archive grows from 0.58 to 0.71, because
  zstd gains nothing on LZ4 frames.
- Reads got worse between the second and third rows. That build was also the first in which warm replicas copied layers from their primaries: 5.7 GB in one run, on links that serve reads. Taking
  them from the single MinIO node was worse still, so it was not kept. The smaller receive window, a stand-in for paced uploads, showed no gain.
- In the runs with 1.95 and 2.22, all three replicas uploaded the same entries: a former delegate went on with its backlog, and so did a leader that had taken over. Now one
  replica archives at a time. That fix is tested in the simulator only. I did not find why the run without warm replicas collapsed; its read floor was eight times the usual.
- **The latency targets of twice the floors are missed.** In most seconds the commit p99 is 25 to 50 ms, about the floor's. The rest are stalls of a VM, and backpressure from shard
  servers, whose 8 vCPUs also run the tunnel and send up to 330 MB/s.

## Trade-off

On a fast link the leader still does everything. Delegation adds a message and a hop between a commit and its pieces, and LZ4 to each append. It was not measured on a fast network.
