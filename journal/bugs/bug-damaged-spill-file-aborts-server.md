# A flipped bit in the file of spilled barriers aborts the shard server

Found by a reading of the documented limits, and reproduced by an independent test, by a model. Fixed.

**Symptom.** A shard server with 128 MiB spilled the barriers of 600,000 dropped relations to an unnamed file. After bits of that file had flipped, the next
read aborted the process. The fault model tolerates a corrupt disk of a shard server.

**Cause.** `PackedBarriers::visit_block` in `src/storage/version/packed_barriers.cc` has a `CHECK` on what it reads from the disk. A read error has the same
effect.

**Fix.** A lookup of barriers returns an error, which each caller passes on. Those that only decide about a shortcut use `may_have_barrier`, which is true
after an error. A segment that has failed once stays unreadable and makes `has_lost_layer` true, so the store rewinds to its pointer, and loads the barriers
from their files again. The damaged extent is never reused. If one that was written after a loss fails too, the process stops spilling, since the disk
would otherwise cause a rewind at each read.

| Option | Why not |
|---|---|
| Two copies, or parity | Damage of both would still need an error path |
| Return no barrier, and set a flag that the store checks before it answers | The page cache and a merge would keep the wrong result, unless each checked the flag |
| Read the barrier file inside the lookup | A lookup is synchronous, and the file can be in the object store only |

A search of all `CHECK`s and `value()` calls for tests of checksums and of decoding found no other on data from a disk. The others guard structures in memory.

**Test.** `test_shard_server_survives_damaged_spilled_barriers` in `tests/faults/test_damaged_spill_file.py`, formerly an expected failure. No test covers
the end of spilling, or a merge that finds the damage first.

**Cost.** The shard replays its unpublished log. After a second loss, all further barriers stay in memory, at about 5 bytes each, until a restart.
