# A client takes a rollback of etcd for the deletion of its database

Found by simulator seed 1003685 at 892c3b64, the only failure of its kind in about 11,000 seeds.

etcd was restored from a snapshot that was older than a branch. A controller restarted with an empty disk and served for 190 ms, until its comparison with the backup stopped it. In that time it answered `not found` for
the branch. The client's `RouteCache` takes that answer as final, so its handle reported "has been deleted" for good, even after `metadata recover` had restored the branch. No data was lost.

| Option | Outcome |
|---|---|
| Serve only after the comparison with the backup | Rejected: no controller could start in an outage of the object store |
| Answer `unavailable` for an ID that etcd has never assigned | Rejected: `open_database` with a wrong ID must fail at once with `not found` |
| Add the reason `kUnassignedId` to that answer, which an open handle ignores | Chosen |

A window remained if that controller created a database before it stopped, because the new ID can exceed the lost one. Until its term has stored the cluster's backup, a controller therefore counts only the IDs of earlier terms as assigned.
A second controller that took over from such a one, before either had read the backup, still gave the wrong answer.

The bound is now the last ID of the last term that has stored a backup, or of the recovery. etcd already has both facts, in `backup-name` and `ended-terms/`, so a takeover costs two more reads and no format changes.
A deleted record counts at once, unless it is the reservation of a branch's ID.

The controller's answer to a worker's report of an unknown database had no such bound at all, and a log worker drops its journal on that answer. It now uses the same function. That case was found by reading, and has no test.

The tests are `TermTest.UnassignedIdIsNotReportedAsDeleted` and `UnassignedIdTest`.
