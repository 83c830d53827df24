# The round trips of a creation and of a branch

## Problem

On a store with S3's latency, a branch took 3 s, the last of 20 took 9 to 14 s, and 30,000 creations took 413 s. A trace of the requests in the simulator showed chains of round trips, and no other wait.

## Changes

| Change | Round trips that it removes |
|---|---|
| Creations in one family share its lock. Only a collection, a read-back or a shared finding excludes them | About 10 for each earlier request |
| The parent's flush [has one confirmation](requests-follow-bytes.md), and so have all manifests of the branch | About 12 |
| A database's backup is listed and assembled while the cluster's backup is stored | 5 |
| The periodic backup of the cluster waits 100 ms after a database's change, and is dropped if a requested one has started. Before, a creation waited for it, and then for its own | Up to 12 |
| The cluster's backup neither reads the previous one of its own term, nor waits for its removal | 3 |
| The check for a recovery overlaps the confirmation of a database's first backup, and concurrent backups share it | 3 |
| A listing does not wait for the removal of its receipt | 1 for each listing |

The counts are read from the code. The changes were measured only together.

The order that safety needs is unchanged: the cluster's backup is confirmed before a database's is uploaded, and the check for a recovery follows that upload.

## Results

`build/cluster_simulation_test --gtest_filter='S3ClusterTest.*'`, with 20 to 50 ms for each request, 1 ms for etcd, and no CPU time. Single runs.

| Measure | Before | After | Target |
|---|---|---|---|
| A creation | Not run | 0.55 s | 0.5 s |
| A branch of 8 shards under load; the first one, before which the shards have uploaded nothing | 2.8 s; 3.2 s | 1.2 s; 1.6 s | 1 s |
| The last of 20 concurrent branches | 9.3 s | 2.1 s | 3 s |
| Creations a second, with 256 at a time; with 500 | 130; not run | 183; 310 | 250 |
| Requests for each of those | 10.8 | 7.7 | |

## What is left

A creation is 13 round trips in sequence, and a branch 26. Five and nine of them are checks of the markers, and a caller that arrives during a check waits for the next one.

| Option | Why not |
|---|---|
| Let a check that has just ended stand for the one before an upload | It saves 2 round trips of a creation and 3 of a branch, but doubles the interval in which an upload can reach a store that has been replaced |
| Overlapping checks | About 0.1 s for a branch, for up to three times the GETs on a busy worker |
| A branch names its parent's manifest until its first flush | It saves 6 round trips, but every reader of a manifest would have to apply the branch point |
