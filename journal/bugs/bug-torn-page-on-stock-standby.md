# A torn page gave a stock standby wrong rows

**Found by** a test of public bug reports of other systems, by a model.

**Symptom.** A standby on `wal serve` lost half of a page write in a power loss, and then returned 160 rows instead of 150.

**Cause.** A compute ran with `full_page_writes=off`, because the store tears no page. The same WAL goes to servers with ordinary disks.

**Fix.** The default is `on`. The images also give the shards evidence against replay bugs, and end a page's quarantine at its next change after a checkpoint, if the compute still has
the page. Before, only a rewrite of the relation did.

The default has since become [off until a base backup or a client needs images](../compute-page-images.md).

**Tests.** `test_standby_recovers_a_torn_page` in `tests/compute/test_page_repairs.py`; the first test in `tests/compute/test_replay_evidence.py`.

**Cost.** The WAL volume of stock PostgreSQL: one image for each page that changes after a checkpoint. Its effect on throughput was not measured.
