# Splitting in place

## Problem

In release 0.1 a child was a new store: the parent flushed, each child read the log again with a
cursor of its own and warmed its cache, and only then did the split commit. With the whole 120 MB/s on
one shard the children did not converge ([large-split.md](large-split.md)). One such run here took 16 s
from the request to its end, and 31 reads failed.

## Decisions

**The log entries and etcd records are unchanged.** One entry could do the work of both, but the
children need pointers before the cutover, and those need IDs that the log has accepted. Keeping
`StageSplit` costs one commit, and a split that release 0.1 has left unfinished resumes without any
conversion. Nothing can fail to catch up any more, so the controller never aborts.

**A child exists before the cutover, without a stream.** An acknowledgement carries the new map to
the client before the frame reaches the shard, so the first reads arrive early. They wait at the child
like any read that is ahead of the replay. Creating the children at the frame would have refused them.

**Inheritance is only an optimization.** Any position of the parent is a valid start of a child. A
replica that is closed, restarting, behind the child's pointer or damaged therefore needs no protocol
of its own: the child starts from its pointer.

**The log server starts the children's streams.** A subscription would arrive a few commits late, and
need a cursor on the stored log. The child still sends one, which confirms the stream. My first design
had none, and had a race on paper: a worker ends streams that it does not expect, and that message can
cross a repeated seal, after which the child would wait for ever.

**Each child writes its own half of the shared layer.**

| Option | For | Against |
|---|---|---|
| One transaction publishes the parent's layer for all three shards | One write | It compares three pointers and three primaries, which a failover or the move of the right child separates. It needs the third option as a fallback |
| A child's first claim copies the parent's final pointer | One write, and no exception to the collector's rule | The children cannot flush until the parent has uploaded: by estimate 1.5 s, or 180 MB beside the shared 128 MiB, in a write buffer of 256 MiB |
| Each shard flushes under its own name and term (chosen) | No shard waits for another, and the collector is unchanged | Up to 128 MiB is written twice, once for each split |

Only the last was built. The write buffer counts a shared layer once; three times would throttle the writer.

**The parent can publish between the copy of its pointer and the cutover.** Its layers then include
objects that the child's pointer does not protect. The child reads them at once, but adopts its own
pointer before it claims a term, which makes them orphans that it rewrites. Without that rule the
simulator finds wrong pages in 3 of 176 seeds, while 20 seeds of the storage model find nothing.

**The children take the parent's cached pages, and the parent starts empty.** If all three shared them, a
parent that lacks a child's quarantine entry could put a repaired page's wrong version back.

**A sealed shard does not compact** until its history has expired. Its merges would rewrite what both
children rewrite too, and evict index blocks that they use.

**The right child moves by an ordinary migration,** which now promotes as soon as the target is ready,
and waits for the next warm replica only before it removes the source. Clients refresh their route
every 100 ms for 5 s after a map change, because no reply announces a promotion.

**A hot shard splits after 3 s instead of 15 s.** In the simulator the three moving hot spots of
[automatic-split.md](automatic-split.md) are split after 3.6 to 4.0 s, and no further operation follows in 40 s.

**The cut comes from the last 3 s of load.** After so short a delay, a fixed sample of one read in eight
had 150 entries of the hot spot beside older ones, and a child was hot again. Dropping the old entries was not
enough: one child still got 63%. With a sampling rate that follows the load, the busier one gets 50 to 56%.

## Measurements

All are on a loaded machine, with `whole_log.toml` at 2 GiB, and are for diagnosis only.

| Code | Split | Read p99 before | During | 4 s later |
|---|---|---|---|---|
| Release 0.1 | 16 s | Seconds | Seconds | |
| In place | 0.11 s | 24 s | 18 s | |
| In place, with the new read admission and image scheduling | 26 ms | 0.98 ms | 1.7 ms, longest 4.4 ms | 0.28 ms |

The second row shows that the split was not the cause of the collapse: it precedes the split. The
floor's p99 in the third was 0.36 ms, so the target of twice the floor holds only once the child has moved.

The third row is one run, and the best. Nine later runs of nearly the same code had a p99 of 2 to 112 ms
before the split and 6 ms to 3 s during it, splits of 40 to 490 ms, and 11,754 failed reads in one. They
compared a warm-up at 2,000 and at 16,000 pages a second with none before the promotion, and are too noisy
to tell these apart, so the warm-up is unchanged. [hot-shard-reads.md](hot-shard-reads.md) has the cause.

**A wrong guess: ingest is not what fills the worker.** Of 6,044 samples of the hot worker before the
split, 5% parse and insert pieces, 11% walk chains in memory, 11% are redo, 8% copy memory and 18% poll.
Building in-memory layers on another thread would gain about a tenth, and was not built. Reads are the
larger part, which serving hash sub-ranges on several workers would divide.

## Not built

Handing a child to another worker of the same server. Layer files, caches and their locks belong to one
worker's loop, so only the frozen layers could be passed.
