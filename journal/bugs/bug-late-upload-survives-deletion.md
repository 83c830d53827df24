# A log server that was cut off uploads a deleted database's log, which is never erased

Found by an independent test of the core, by a model. **Open.**

**Symptom.** Twelve databases with unarchived records were deleted while one log server was paused, or cut off from the other nodes, for 295 s. 130 s after its
return, 4 to 12 of them had an archive object with the bytes of their pages. `scrub` passed.

**Cause.** `purge_database` in `src/controller/database_lifecycle.cc` makes its last pass 60 s after the deletion, whichever servers have learned of it. The
`TailArchiver` of the remaining replica uploads its tail at an age of 210 to 285 s, without etcd. Nothing lists `databases/` afterwards.

**Proposed fix.** The controller periodically erases the prefixes of assigned IDs that have no record, except after a recovery with `--abandon`. Or a worker
that learns of a deletion asks for another pass. Siblings, by reading: a shard server that retries an upload until after the last pass, and a late upload of
released entries of a live database.

**Test.** None. With the default timers the case takes 7.5 minutes, and the last pass and the promised time of the erasure alone take 3.
