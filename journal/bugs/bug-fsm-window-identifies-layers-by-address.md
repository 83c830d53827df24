# An FSM search takes a new layer for a destroyed one at the same address

Found by `SimulationRunTest.SeedDeterminesTheTrace`. Fixed.

## How it showed

On 2c0ddc23, two runs of seed 7 in one process had different trace hashes, but only after certain other tests. Six runs of that seed, with another seed between each two, gave one hash five times and another once.

## Cause

`EntryWindow::read_layers` lists the stored layers that a window of FSM entries reflects, so that `refresh_entry_window` reads only newer ones. It held raw pointers, and a window outlives its snapshot of the layers.
If a merge destroyed a listed layer and the allocator gave its address to a new one, the refresh skipped the new layer. The search then replayed heap pages whose outcomes that layer already had.
A refresh only fills in unresolved outcomes, so this cost work and changed no answer. In the simulator, the state of the heap decided which disk reads followed.

## How it was found

The first guess was a static or `thread_local` variable, because the two hashes repeated. A search of those found nothing: the allocator's choice is just as repeatable.
A temporary log of every timer, with its node, delay and return addresses, and of every frame located the cause at once. The two logs first differed at line 52,708, in the read of an `EntryWindow`.

## Fix

The list holds weak pointers, and compares their owners.

## Tests

No directed test forces the reuse of an address. `SeedDeterminesTheTrace` and `simulate_cluster --check-determinism` cover it only for seeds in which the reuse occurs.
With the fix, twelve runs of seed 7 on 2c0ddc23 gave one hash, and 450 other seeds each gave the same hash twice in processes with glibc's allocator.
