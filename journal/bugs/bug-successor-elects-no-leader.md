# A recovered database got no leader on a server with a damaged journal

Found by an independent test of the recovery's fixes, by a model, and by an existing test.

## How it showed

`--from-archive` exited with 0, and the new database served nothing. One log server had lost a journal segment. With two such servers, the election had no quorum.

## Cause

A worker with a damaged journal marked the empty replica of every log in its first routes as incomplete, also that of a database that the recovery had just created.
The new comparison of a restarted log with its archive then saw a lost voter and an empty log, and took the copied archive for proof of a rollback.

## Fix

- A worker that has started during a recovery does not mark the logs of that generation's databases, which cannot have had entries before that start.
- The election compares an empty log from the end of the copied archive, where its first leader starts it.

## Tests

`test_successor_elects_a_leader_on_servers_with_damaged_journals` and `test_incomplete_replica_counts_as_a_lost_disk` in `tests/faults/test_recovery_outcomes.py`.
The latter removed a segment by a fixed name, which did not always exist. It now removes the segment with the most data.

## Cost

One more read of etcd in the election of an empty log with a lost voter, in a recovered cluster.
