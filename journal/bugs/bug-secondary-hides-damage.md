# A secondary fails reads of a repairable block, and starts no repair

Found by an independent test of the core, by a model. Fixed.

## How it shows

A client opens a database. Its shard then gets a warm replica, which a short pause of the primary promotes. The client's route still names only the former primary,
which answers as a secondary. One bit of a stored layer flips. Each read of that block fails with the final `corruption`, 400 times in 30 s, although the whole log is retained and
the primary is healthy. Without the failover, the first read causes the repair and succeeds.

This lasts until a scrub, a compaction or another client reads the block at the primary. The C++ client also recovers if a slow read makes it refresh its route.
If the log is released first, nothing can repair the block. A run under load showed the same immediate failures for a damaged manifest.

## Cause

`StoreState::prepare_retry` of a secondary only refreshes its pointer. It does not report the damage to the primary, as `CacheWarmer::report_unreadable_layers` does after a transient error of a prefetch.
Neither client refreshes its route after `kCorruption`: see `Database::read_from_shard`, and `_STALE_ROUTE_CODES` in `route_cache.py`.

## Fix

A secondary refuses [the whole request](bug-secondary-masks-final-corruption.md) with `unavailable` instead. The client then refreshes its route and reads at the primary, which repairs the block or reports the
final `corruption`. A failed verification stays final at every replica. A report from the secondary would need a new node message, and a change of the clients would miss released ones.

The C++ client would have repeated a refusal that takes over 50 ms until its deadline, although the primary had reported `corruption`. It now asks such a secondary once; that of 0.2.0 does not.

## Cost

A client that reaches only a secondary learns of unrepairable damage at its deadline, as `unavailable` with the same message.

## Test

`tests/faults/test_damage_at_former_primary.py`
