# A log server that was cut off uploads a deleted database's log, which is never erased

Found by an independent test of the core, by a model.

**Symptom.** Twelve databases with unarchived records were deleted while one log server was paused, or cut off from the other nodes, for 295 s. 130 s after its
return, 4 to 12 of them had an archive object with the bytes of their pages. `scrub` passed.

**Cause.** `purge_database` in `src/controller/database_lifecycle.cc` makes its last pass 60 s after the deletion, whichever servers have learned of it. The
`TailArchiver` of the remaining replica uploads its tail at an age of 210 to 285 s, without etcd. Nothing lists `databases/` afterwards.

**Fix.** The purge notes the log servers that are not up 15 s after the deletion. The deleted record stays until each has been up or is marked lost, and another pass follows 60 s later. That covers a former member
of the log. A server counts only for the databases that existed when the controller noticed its absence, so one that never returns keeps a bounded number of records.

My first version also waited for shard servers, which nobody has to mark lost, and simulator seed 59 showed that the record then stayed for good. So the late upload of a layer by a paused shard server remains; it is known only from reading.

| Rejected | Why |
|---|---|
| Erase the prefixes of all assigned IDs without a record | A listing of the whole store, and it would erase the databases that a recovery by 0.3.0 has abandoned |
| Wait only for the workers that the record names | A server that is paused for 5 minutes is replaced in its logs, and still has their tails |
| The worker removes its own uploads | It cannot tell a deleted database from an abandoned one |

**Test.** `AbsentServerTest` in `src/controller`.

**Cost.** While a log server is down and not marked lost, etcd and the store keep the record and the backup of each such deleted database. Its name is free, and its data is erased as before.
