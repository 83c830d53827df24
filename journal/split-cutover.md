# Cutting over at a log position

## Problem

While a shard splits under load, exactly one shard may serve each key at each LSN, with no pause and
no dependence on clocks, and the time must not grow with the shard's size.

## How other systems do it

From a survey of their source, design documents and bug reports; none was run.

| System | Decision | Data | Weakness |
|---|---|---|---|
| Neon | A transaction in the controller's database | Children reference the parent's layers and start on its server | No agreed cutover LSN. All shards of a tenant split together. Two controllers aborted and completed one split (neondatabase/neon#11254). Layers mix both children's keys, so a moved child downloads its sibling's data |
| TiKV, CockroachDB | A Raft entry | A checkpoint, or the parent keeps the left half | Child creation raced with messages for the child (tikv#8084, cockroach#7600) |
| YugabyteDB | A Raft entry; two new tablet IDs | Hard links, filtered by key bounds | The parent rejects writes from the entry on; a retry used another split key (yugabyte-db#8148) |
| Aurora, Socrates, Taurus | They add partitions; no live split is described | | |

## Options

1. **Decide in etcd, and tell the shards a cutover LSN.** The LSN has to lie in the future, or the
   parent may have answered above it. A parent that is cut off before it hears of it keeps answering,
   so this needs a lease and therefore clocks.
2. **Pause the log, drain, switch.** Correct, but the pause is the latency spike to be avoided.
3. **Decide in the database's log (chosen).** A parent can learn of an LSN above C only through the
   stream that first delivers the commit entry. Commit and abort are entries of one log, so the first
   one wins however many controllers there are.

Release 0.1 differed from the Raft systems in staging, which [split-in-place.md](split-in-place.md) has replaced. Their children are created by the split entry,
on the parent's servers. Here a first entry creates children that ingest in parallel with the parent,
on their final servers, and the second entry only changes who answers. The cost is double ingest of
the parent's range for the length of the stage.

## Consequences

- **One rule serves parent and children:** wait until the LSN is replayed, then ask the map. A staged
  child that has replayed through L without seeing the commit knows that C is at least L, so its
  refusal is right. A client that learns the new map from an acknowledgement slightly before the child
  does is not refused: the child waits for the same entry.
- **Map entries hold the whole map.** A frame, an acknowledgement or a refusal can then carry it, and a
  receiver keeps the higher version without replaying changes.
- **A manifest names a map version.** Otherwise a replica could restart from a position above its seal
  with an older map from etcd, and answer for LSNs that it does not own.
- **The stage entry holds the children's addresses,** so a client reaches them with the controller down.
- **The parent flushes at the stage.** Children replay the log from the parent's manifest, and a
  catch-up cursor decodes the whole log to find one shard's part. A fresh manifest keeps that short.
