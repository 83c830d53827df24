# A flipped bit in the file of spilled barriers aborts the shard server

Found by a reading of the documented limits, and reproduced by an independent test, by a model. **Open.**

**Symptom.** A shard server with 128 MiB spilled the barriers of 600,000 dropped relations to an unnamed file. After bits of that file had flipped, the next
read aborted the process. The fault model tolerates a corrupt disk of a shard server.

**Cause.** `PackedBarriers::visit_block` in `src/storage/version/packed_barriers.cc` has a `CHECK` on what it reads from the disk. A read error has the same
effect.

**Proposed fix.** Return the error, and reopen the shard, which loads its barriers from the object store again.

**Test.** `test_shard_server_survives_damaged_spilled_barriers` in `tests/faults/test_damaged_spill_file.py`, an expected failure.
