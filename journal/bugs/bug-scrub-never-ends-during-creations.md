# `scrub` did not end while databases were being created

Found by an independent test of the quarantine and scrub fixes, by a model. Fixed. No release had this bug.

## How it showed

With one `database create` per second and no fault, a scrub of 3 s was still running after 25 s. With back-to-back creations, each
shard worker had run 233 passes after 85 s.

## Cause

[The fix for moved shards](bug-scrub-skips-moved-shard.md) took each new database for moved data. It repeated the passes sequentially,
one for each database and worker, and each pass of a log worker verifies the whole journal. So each round saw more creations than the
previous one. The failover of N log leaders likewise cost N passes over a journal.

## Fix

Only the databases that existed at the start are compared. The workers repeat their passes concurrently, and a log worker that has
taken several logs repeats one whole pass.

A whole pass for a shard worker too would be simpler. But it can take hours, in which further shards move, so the rounds would not get
shorter. A new shard of an existing database still counts as moved, because it can have inherited layers that no pass has reached.

## Tests

`test_scrub_ends_during_database_creations` in `tests/faults/test_scrub_termination.py`. The failover of several log leaders was run by
hand only.

## Cost

A database that is created during the command can be skipped, as in 0.2.0. The whole pass of a log worker verifies the archives of its
other logs again.
