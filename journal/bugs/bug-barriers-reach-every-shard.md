# Barriers reach shards that own no page of them

Found by a review of the promises, and reproduced on real processes, by models. **Open.**

**Symptom.** A relation has one page, on one of 8 shards. `shard status` shows that all 8 ingest the barrier of its drop, and of its database's drop. With the relation's creation in the
same log, only the owner gets the former. No page is wrong, but a record should reach exactly the shards that own its pages.

**Cause.** The log keeps no relation sizes. The router knows a relation's stripes only if it has seen the creation, and never knows those of a database.

**Proposed fix.** Durable relation sizes in the log, which changes its format. Not attempted.

**Test.** `tests/cluster/test_barrier_routing.py`, an expected failure. It covers drops; truncations and copies take the same routes.
