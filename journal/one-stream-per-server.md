# One compressed stream for each shard server

## Problem

On separate machines a link carries 110 to 410 MB/s, and each message costs the sender and the receiver CPU time. Streams were 1.4 to 2.4 of the 7.7 bytes that the cluster sent for each byte of log, and the only
traffic of the log without compression. An append cost one send for each shard *worker*, 12.5 in the main job, and each partition added one. In the fleet, 14 of the 23 sends of a small append were stream frames:
an early frame and a separate confirmation for each shard.

## Options

| For the sends | Result |
|---|---|
| Virtual connections below the RPC layer, on one socket | Not built. A catch-up queues 8 MiB, which is 70 ms on a slow link, ahead of the live frames of every other worker. Avoiding that needs fragments, a window for each worker and a scheduler, and the detection of silent peers relies on each channel's socket |
| One worker receives for the others | Not built. The hottest loop would delay the rest, and the receiver would change with each move |
| A second connection without any ordering | Not built. A shard rejects a frame that does not start at its position, so it is safe. But the first live frame would always overtake the end of a catch-up |
| **A shared connection for live frames only, with fences** | Built. Everything else stays on the worker's channel, and so does every mechanism for overload: a worker with a backlog is simply taken off the shared connection |

The receiver is a thread of its own. The process's main loop is nearly idle, but it formats the metrics and reads `/proc` for them.
The log worker offers the connection only when a log has two workers at one server. So a fleet whose databases have one shard on each server gets neither the connection nor the hop.

| For the bytes | Result |
|---|---|
| One compressed block for each server | Not built. It would need a block for each path and each delay, whereas a batch is compressed once, where it is routed |
| LZ4 for each batch, and shared connections, on every link (f5172fc9) | On one machine the read p99 rose from 4 to 7 ms to 8 to 10, and the p50 from 0.3 to 0.4 ([stream-loop.md](stream-loop.md)). The two were not timed apart |
| **Both only for a log with [delegates](fixed-delegation.md)** | Chosen. That is the log whose link has been the limit, and every replica knows it. A limited link of a *shard* server alone is not detected |

## Counts

Sends and bytes of the stream loop of f5172fc9 for each append of 90 KB, in the simulator (`append_cost_test.cc`): eight shards on two servers, with reads at each acknowledged LSN.

| | Sends | Bytes for each byte of log |
|---|---|---|
| Before | 8.0 | 0.99 |
| Compression and the shared connection | 2.02 | 0.67 |

When a follower streams, its replies to the shards' probes add 0.4 to 0.5 sends for each append, and the leader sends 1.34 bytes for each byte of log.
Compression alone gives the bytes, and the shared connection alone the sends. The bytes of real processes, in one run each of `main.toml` at `--scale 0.08` with four servers of four workers, including catch-ups:

| Size of an append | Leader to primaries | All streams |
|---|---|---|
| 90 KB, as in the main job | 0.92 to 0.65 | 1.52 to 1.13 |
| 7 KB | 1.02 to 0.87 | 1.82 to 1.50 |

On separate machines the streams of `main.toml` fell from 1.81 to 1.33 bytes for each byte of log, in one run each.

A confirmation used to go out at once after a pause of 12 ms, which at the fleet's 40 frames a second for each channel was nearly always. It now waits up to 40 ms for the channel's next frame, of any log.
With an append every 45 ms, 20 appends cost 21 sends instead of 40. The logs of one channel also share their delay of 12 ms, so ten frames of ten logs within it cost two sends instead of ten (`stream_server_test.cc`).

## What went wrong

- **Compression defeated the bounds that count bytes on the wire.** `StepBudgetTest.CatchUpOfShard` found a step of 4.8 MB: a shard decompressed and checksummed a whole catch-up frame. Worse, one read from a socket can hold hundreds
  of times its size. A catch-up's step now has eight parts instead of four, only batches up to 1.5 MiB are compressed, and a channel yields after 128 KiB from decompression or from a catch-up.
- At first every frame that no read needs waited up to 40 ms. A flush sends no demand, so a branch's first flush of its parent could miss the last commit: `CreationAndBranchTakeFewRoundTrips` took 41 round trips instead of at most 40.
- I expected the fewer sends to pay for the compression and the receiver's hop on a fast link too.

## Not built

- **One progress report for each server.** A replica reports after 8 MiB of log or 100 ms, so the main job's 16 replicas send 0.18 reports for each append (calculated), against 4 sends of frames. Combining them would add a hop to the signal that slows the writer.
- **Decoding each record once.** In a profile of the main job at 24 MB/s, with appends of 90 KB, the stream loop spent about 11% of its samples in decoding, 21% in LZ4, 21% in the kernel and 6% in TLS and checksums.
  The router already skips the records' CRCs. Passing the decoded records from the validation would save less than that 11%, and nothing at a follower, so it cannot take one log from 340 to 500 MB/s.
  Routing consecutive entries on several threads could, as a catch-up does.
