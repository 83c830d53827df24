# The expiry of a database copy takes a shard server above its memory budget

Found by the independent check of recorded histories, by a model. Fixed.

**Symptom.** Retention passed a `CREATE DATABASE ... STRATEGY FILE_COPY` of 94 MiB in a database with 8 shards and 7 branches. A shard server with 128 MiB
peaked at 261 to 415 MiB, and at 94 MiB without the copy.

**Cause.** `Preparation::image_keys` in `src/storage/compaction/retention.cc` adds an image of each copied page to the in-memory layer of its store. It waits
only while that store has more than two such layers, and all stores of a worker prepare at once. The preparation repeats after a restart, so a memory cap may
end the server repeatedly.

**Fix.** While the worker's write buffer is nearly full, a preparation adds images only under one of two permits. It flushes after an eighth of the buffer,
and then gives the permit up. This covers the images of FSM pages and sizes too.

Waiting until the buffer has room, which was proposed first, would let a steady ingest or the tails of secondaries starve retention. A permit for each whole
preparation would make all databases wait for a slow one, also with free memory. The other callers of `add_image` make one image for a number of ingested
pieces, so the backpressure on writers bounds them.

**Test.** `test_expiry_of_a_database_copy_fits_the_budget` in `tests/faults/test_memory_of_many_databases.py`, formerly an expected failure. It holds the
flushes, so that the result does not depend on the speed of the disk.

**Cost.** Under memory pressure, retention advances in two stores of a worker at a time.
