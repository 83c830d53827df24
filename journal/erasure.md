# Erasing a deleted database from the disks of the nodes

## Problem

After `database delete`, a search for a row's text still found it in all three journals, also after a restart. A journal overwrites its files only as it grows, so an idle one
kept them without limit. Shard servers kept their cached layers until the next complete scrub.

## Journals

The bytes can be in live segments, in spare files, after the end of a reused or torn segment, and on a server that left the log before the deletion and never hears of it.

| Option | Result |
|---|---|
| Encrypt each log, and delete its key | Work on every commit, key management, and no effect on existing journals |
| Zero the entries in place | A frame's CRC covers the payloads of several logs, and rewriting a durable frame can tear it |
| Copy the other logs' entries forward | Up to 1.5 GiB of writes for each deletion, in the queue of the commits |
| Replace every file that predates the deletion | A busy journal would zero 1.5 GiB of new files, although it overwrites the old ones within seconds |
| **Wait a minute, release what remains, and zero only the stale bytes** | Chosen, and the only one built |

A pass follows each start and each departure from a log. After 30 s it asks the other logs' shards to flush, and after 60 s it has the cleaner release the segments up to the last entry of a departed log.
Each file knows the oldest segment of which it can hold bytes outside live frames. The pass zeroes or removes those files and ends. Nothing is stored, so a missed deletion,
an interrupted pass and an earlier release are the same case.

The first design zeroed the end of the last segment at once. Reading the recovery showed that a torn frame there can be the only record of a release, or the only header of its segment,
so the next start would have reported a missing segment. An end is now zeroed only after a frame of a later segment is durable, and a segment without a durable frame is released instead.

## Caches

Once a minute a shard worker lists its cache, and asks etcd about each database of which it has files but no replica. Removing all such files without asking would discard the cache with which shards return after a failover.

## Cost

- A commit updates one map entry in memory, and performs no further I/O.
- A journal that overwrites itself within the minute, above about 27 MB/s, does nothing else.
- A slower one keeps only the entries after the departure, and the other logs' short tails. It reads back their archive objects earlier than it would have, and writes at most 8 spare files and the ends of its short segments, 8 MiB each, as background I/O. That happens at most once a minute.
- Each start reads those files and ends once, and writes only the parts that are not zero.
- A shard worker makes two directory listings a minute, and one etcd read for each database that has moved away, until a scrub evicts its files.

On real processes, a database that 0.2.1 had deleted was on all five servers, and on none 60 s after the first start of this version. Commit latency during a pass was checked only in the simulator.

## Tests

`tests/faults/test_erasure.py`, and `JournalEraserTest` in the simulator. The first version of the former failed because its two databases had the same generated pages.
