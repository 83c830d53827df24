# Each shard fails back only after its own first read

**Found by** an independent test of the failback, by a model.

**Symptom.** During an outage of the object store, a server's shards failed over, and the server returned with its cached layers. One Python `get_pages` over
8 shards then failed after its 20 s in one run, and took 17.8 s in another. With one shard it takes 2.5 to 4.5 s. No page was wrong.

**Cause.** `find_primaries_without_manifest` in `src/controller/shard_failback.cc` selected only shards with `read_count > 0`. The Python client reads the
shards sequentially, so each added about 2 s. Half of that had a second cause: on the former server, each shard waited 1 s for the store before it used its copy of the manifest.

**Fix.** The controller moves all such shards of a database once one of them is read. That alone still failed the test, which exposed the second cause. After one such wait,
a worker now uses its copies at once for 10 s.

**Cost.** Unread shards move too. A shard that opens in those 10 s does not notice the loss of its manifest object; a scrub does.

**Test.** `tests/faults/test_failback_of_many_shards.py` reads 24 shards with a timeout of 15 s. Its outage could begin while a compaction was unpublished, which is
[another bug](bug-compaction-evicts-published-layers.md), so it now waits for those publications first.
