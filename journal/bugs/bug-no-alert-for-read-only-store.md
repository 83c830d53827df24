# No alert covered a store that refuses the log's archive

**Found by** a model, as a lead. It was confirmed from the code and the rules, not on a cluster.

**Symptom.** With a read-only object store, all nodes are ready, and no rule fires until a shard's flush has failed for 15 minutes. Committed WAL stays in the journals alone.

**Cause.** The health check only reads the store, and no rule used `log_archive_lag_seconds`.

**Fix.** `PagestoreArchiveLagging` fires when the lag has exceeded the promised 5 minutes for 5 more. A write in the health check was rejected: it would add billed
requests to each probe, and make nodes unready that still serve appends and reads. Failed backups of a cluster without appends still have no alert.

**Test.** `deploy/alerts_test.yml`.
