# The expiry of a database copy takes a shard server above its memory budget

Found by the independent check of recorded histories, by a model. **Open.**

**Symptom.** Retention passed a `CREATE DATABASE ... STRATEGY FILE_COPY` of 94 MiB in a database with 8 shards and 7 branches. A shard server with 128 MiB
peaked at 261 to 415 MiB, and at 94 MiB without the copy.

**Cause.** `Preparation::image_keys` in `src/storage/compaction/retention.cc` adds an image of each copied page to the in-memory layer of its store. It waits
only while that store has more than two such layers, and all stores of a worker prepare at once. The preparation repeats after a restart, so a memory cap may
end the server repeatedly.

**Proposed fix.** Wait while the write buffer of the worker is nearly full, and add a permit for preparations to `JobBudgets`. Probable siblings are the
callers of `StoreState::add_image` in `fsm/fsm_image_builder.cc` and `compaction/image_builder.cc`.

**Test.** `test_expiry_of_a_database_copy_fits_the_budget` in `tests/faults/test_memory_of_many_databases.py`, an expected failure. It holds the flushes, so
that the result does not depend on the speed of the disk.
