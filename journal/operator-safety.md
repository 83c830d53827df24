# Live writers, restorable times, health and the follower service

A trial as a new user deleted a database that was a synchronous standby, which blocked its primary's commits. The status page
looked healthy without a controller or object store, and a stopped follower raised no alert. No option below was benchmarked.

## What counts as a live writer

| Option | Result |
|---|---|
| The log grew in the last N seconds | Rejected: it misses the follower of an idle primary, and refuses a deletion just after `wal append` has exited |
| The leader records the connection of each append | Rejected: it adds a lookup to every append |
| The connection that opened the writer is open at any member, or the log grows within 1 s | Chosen. A deletion takes 1 s longer. It misses an idle writer whose first leader has restarted, and a follower that has had no record yet |

The check runs in the command line and the admin API. It guards against a mistake, so it is not atomic with the deletion, and
`DeleteDatabaseRequest` stays unconditional for the cleanup of a failed import.

## Restorable times

The retention samples have times, but they are the controller's clock at 1/16 of the window, whereas `restore --time` uses commit
timestamps. `database show --times` therefore reads the status pages, and gives exactly the accepted range. It is an option
because `database show` must work with a `monitor` token and without shard servers.

## Status page

The page used to stop polling while text was selected, because each redraw replaced every node. It now replaces only the nodes
that differ. A timer marks data older than 6 s, independently of requests that hang.

Wrong guess: a shard keeps its size after it closes. It does not, so the API reports null instead of 0. The real size would need
a read of the manifest, or a field in the manifest pointer. Pings carry no count of failed reads, so health covers their causes
(object store, silent shards, quarantine) and not the failures themselves.

## Follower service

One event loop for all databases would need one token, and only `cluster-admin` can write to several. A thread and event loop
for each database keeps `write` tokens and isolates failures, and is the reason for the limit of 256 databases in a process.
The service does not busy-poll as `wal follow` does, since that can take a core for each busy database.
