# The collection of objects aborted merges under load

**Found by** two independent tests under load, by models.

**Symptom.** Merges of busy shards were aborted with `not found` on a parent's layer, 14 times in three runs. No data was lost.

**Cause.** A merge builds its layer from the pointers that the parents had at its start. The parents go on publishing, and the collector
kept only what the current pointers name. Retention and the release of the log waited for the merged shard's placement; the collection did not.
A build that outlasted a compaction and a collection failed in each of its three attempts.

**Fix.** No collection starts while a merge is unplaced. One that is already running checks again after it has read its roots: a merge that is
recorded later reads those pointers or newer ones. Adding the plan's pointers to the roots would free space sooner, but the collector would still have
to wait between the merge's read of those pointers and their registration.

**Test.** `tests/faults/test_merge_during_collection.py` holds the merge after its plan while the parents publish. Two merges of 160 MB of pages under
load, without the hook, took 7 and 6 s and did not show the bug.

**Cost.** A database's unreferenced objects stay for the duration of a merge's build.
