# Pulled against pushed FSM values

[fsm-entries.md](fsm-entries.md) has replaced this design.

## Problem

The value of a free space map (FSM) slot is the free space of a heap page after redo. The owner of an FSM
leaf stores only candidates, and a read pulled the values by replaying every heap page that they name
([routing-implicit-updates.md](routing-implicit-updates.md)). That had two costs.

- **Reads.** With `page_types.toml` at 1 GiB and 60 MB/s, 100 FSM reads a second, half of them at old
  LSNs, had a median of 315 ms and a p99 of 5.2 s. The target is 20 ms.
- **Stalls.** A background image gathered up to 65,536 candidates, and requested and applied up to 4,069
  values, without yielding: about 10 ms on an event loop that also serves reads.

The runs are single runs on an overloaded VM with 32 AMD EPYC vCPUs, and every answer was checked.

## Roofline

A leaf has up to 4,069 changed heap pages on two or three shards. Replaying one costs 12 to 90 us from
memory ([eager-redo.md](eager-redo.md)), and more from stored layers, so 20 ms allow a few hundred. No
change to the reading side reaches the target: the values have to exist before the read.

They depend only on the page's header and line pointers, its *outline*, of 150 to 300 bytes. Redo on
outlines needs no I/O while they fit in memory, which is 2 to 5% of the changed pages' size.

## Steps

1. **Short steps (40a6f91).** A read gathers 128 candidates between two polls, and handles 256 keys. A
   background image has one request in flight and pauses after it. I bounded the steps by their sizes, and
   did not measure their durations. The figures for reads above are from after this change.
2. **The FSM index (42fec49).** Each worker runs the ordinary redo functions on outlines, on the thread
   pool, and keeps each page's updates. The event loop only queues a reference to each batch. Images are
   now made after 8,192 candidates. In the run above, the median went from 315 to 22 ms, the p99 from
   5.2 s to 147 ms, and the shard servers from 5.3 to 3.1 cores. Ordinary reads had a p99 of 15 and 31 ms
   in those runs, from the machine's load. The index answered all 686,000 lookups.
3. **Push (c3c245b, removed by a806088).** Every 2 ms a shard sends the index's new updates to the owners of
   their leaves, and its position to all other shards. A read waits for those positions, and pulls only the
   pages that their owner does not track.

## Both sides

A whole cluster on two reserved CPUs: 384 MiB, 12 MB/s, 2,000 ordinary and 25 FSM reads a second, for 8 s.

| Workload | Values | Shard server cores | Heap pages replayed | Pushed messages | FSM read p50, p99, ms | Ordinary read p50, p99, ms |
|---|---|---|---|---|---|---|
| `page_types` | Pulled by replay | 0.57 | 119,000 | | 10.1, 67 | 0.5, 11 |
| | Pulled from the index (kept) | 0.47 | 0 | | 4.4, 26 | 0.4, 9 |
| | Pushed | 0.56 | 0 | 107,000 | 12.9, 147 | 6.0, 84 |
| `inserts` | Pulled by replay | 0.61 | 355,000 | | 34.8, 868 | 1.7, 18 |
| | Pulled from the index | 0.49 | 0 | | 14.7, 101 | 2.0, 29 |
| | Pushed | 0.54 | 0 | 174,000 | 4.9, 28 | 1.0, 11 |

The last column shows how much the machine's state varied, so the latencies do not separate the index from
the push. The push saves a round trip and may well be faster. It lost for its costs:

- 10 to 19% more CPU time, whether or not anybody reads an FSM page.
- Each shard sends its position to every other, so the messages grow with the square of the shard count: 64
  for each round here, and 4,096 with 64 shards.
- The values are held twice, and the pull must remain for whatever was not received.

The design is thus a hybrid: eager outlines at the heap owner, and pulled values.

## Limits

- The index is a cache, and pages enter it on demand. After a split or a restart the first FSM reads replay
  their heap pages, as before. Loading outlines ahead of demand would cost the children of a split a read of
  each changed page just when their latency matters; copying the parent's index is not built.
- The writer's digests cover whole pages, so an outline is checked only by the links between digests, by
  the checks inside redo, and by the auditor's samples. The index has no checksum.
- A lookup waits for the thread pool, which has a low priority. With saturated CPUs an FSM read took seconds.
