# Routing implicit updates

## Problem

A PostgreSQL 15 heap record changes things that it does not name: visibility map (VM) pages, a free
space map (FSM) page, and the length of each fork. With the default stripe one VM page covers 16 heap
stripes and one FSM leaf covers two, so these pages nearly always lie on another shard than the heap
page. The result has to equal stock recovery, FSM included.

## How other systems do it

From a survey of their public source and papers; none was run.

| System | VM clears | FSM | Sizes |
|---|---|---|---|
| Neon | A synthetic delta for the VM page's owner. They were broadcast at first, which pinned ingest at 100% CPU with 100,000 relations (neondatabase/neon#9855) | Never updated from heap records. A patched compute logs images, so the FSM differs from a stock standby's | Shard 0 is told of every block of the database and holds the exact size |
| PolarDB for PostgreSQL, OpenAurora | The VM page is indexed as a further block reference | OpenAurora's heap redo has no FSM update | OpenAurora caches them on the compute |
| Aurora, Socrates, Taurus | Records go to the owners of the pages that they name; nothing found on map pages | | |

None reproduces the FSM, and Neon's sizes make one shard's work grow with the whole log.

## VM clears

The record's flags determine them, so the router emits a piece for the VM page's owner. One update
can clear bits of two heap pages in one VM page. The two clears share one piece, because storage
identifies a version by key and LSN. `pd_lsn` is not set, as in stock recovery, so the only defence
against a gap or a repeat is the position check on frames.

## FSM

The new value is the heap page's free space after redo, and for an insert even the fact of an update
depends on it. Options:

1. **Mask the FSM as a hint.** Cheapest, and a stale FSM affects only space reuse. Rejected: the
   promise is the bytes of one machine.
2. **Push.** Heap owners replay every record eagerly and send values to the FSM owner. Ingest then
   reads every touched heap page, at one random read each when data exceeds memory, and an FSM
   owner's position depends on every other shard of the database.
3. **Pull (chosen).** The FSM owner stores candidates: "heap block h may have changed from here on".
   A read asks the heap owners for the last update of each block. Ingest needs no other shard and no
   page. The cost moves to FSM reads, which a compute makes rarely. [fsm-values.md](fsm-values.md)
   has the measurements, and the index that later made those reads cheap.

Three details are easy to get wrong.

- **The last update can lie below a page image.** An insert that carries an image does not update the
  FSM, so the chain from the newest base is not enough. A value records the last update that it has
  seen and the LSN at which its knowledge starts; the search continues from there.
- **Coalescing makes a value depend on the read LSN, not only on the pieces.** One candidate stands for
  a page's updates to the end of the log entry, so an FSM page can differ at two LSNs with the same
  pieces. FSM values are therefore cached and imaged only at the end of an entry, and the router
  stops coalescing at an FSM image, a truncation, a drop or a copy.
- **The fork's length is dependent too.** It is one more than the highest leaf in which an update
  fired. The size key stores a definite length and a candidate length, and a read probes the pages in
  between. The first sketch did only that, and is wrong after a truncation: a fork of 10 blocks cut
  to 5 has length 5 even if block 4 was never written, and the page that proved the 10 is gone. A
  truncation therefore resolves the length just before its LSN.

Applying only the last update of each slot is exact if the page's tree is consistent. A base backup
can copy a page in mid-write, so for such a page the owner fetches every update.

## Sizes

Each fork has a size key, hashed with stripe 0, so sizes are spread over the shards. A piece says
"at least n blocks", which is idempotent; a per-cursor cache suppresses repeats and may be lost at any
time. An ordinary block reference cannot extend a fork in recovery, so it does not even consult the
cache. Applying a page piece never looks up a size.

## Truncations and drops

A barrier has no hash. Sending each to every shard is simple, but costs 64 pieces for each dropped
table. When a cursor has seen a relation's creation, its cache bounds the relation from above, and the
barrier goes to the owners of those stripes only. A creation that is replayed below the end of a base
backup is not trusted, because the backup can already hold pages of that relation.

## When to route

Routing after the commit would add the decode time to every read at the acknowledged LSN. The leader
routes while the disks sync, holds the batches, and sends them before the acknowledgement. The price
is that a cursor has learned sizes from entries that may never commit, so it is discarded whenever its
prepared entries or their targets change.
