# Each shard fails back only after its own first read

**Found by** an independent test of the failback, by a model. Open.

**Symptom.** During an outage of the object store, a server's shards failed over, and the server returned with its cached layers. One Python `get_pages` over
8 shards then failed after its 20 s in one run, and took 17.8 s in another. With one shard it takes 2.5 to 4.5 s. No page was wrong.

**Cause.** `find_primaries_without_manifest` in `src/controller/shard_failback.cc` selects only shards with `read_count > 0`. The Python client reads the
shards sequentially, so each adds about 2 s.

**Fix.** None has been tried. The controller could move all shards of a database once one of them is read.

**Test.** `tests/faults/test_failback_of_many_shards.py` reads 24 shards with a timeout of 15 s, and is expected to fail.
