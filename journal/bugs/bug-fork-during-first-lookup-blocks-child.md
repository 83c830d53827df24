# A fork during a client's first lookup of a host name blocked the child

Found by an independent test of [the fix of slow lookups](bug-slow-lookup-blocks-other-connections.md), by a model, with a preloaded library that delays each initialization of a static. Fixed, and never released.

**Symptom.** With `localhost` in the seed addresses, one child failed its first call, and one never returned from it or from `fork`. With `127.0.0.1`, all connected.

**Cause.** `LookupTable::get_instance` lacked the `ForkGuard` of [the other statics](bug-fork-during-handshake-deadlocks-child.md), because both fixes were written at the same time. Their test used no host name.

**Fix.** It has the guard, and registers its child handler through it. No child failed in 1,369 forks beside four threads that kept looking up `localhost`.

**Test.** `test_child_connects_after_a_fork_during_each_initialization` in `tests/clients/test_fork_during_handshake.py` now has host names as seeds.

**Cost.** A client takes the shared lock for each lookup.
