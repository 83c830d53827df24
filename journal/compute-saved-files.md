# ALTER SYSTEM and replication slots

**Problem.** Neither is in the WAL, so both were refused.

| Option | Result |
|---|---|
| Logical messages in the WAL | Only PostgreSQL assigns LSNs. The compute would need an SQL session while a checkpoint waits for it. Not built |
| A record in etcd | Not fenced by the writer epoch, lost back to the last metadata backup, and puts the controller on the path of a checkpoint. Not built |
| A new kind of log entry | It is released with the log, so every start would have to write it again. Not built |
| **A part of the log's state, like the shard map** | Fenced, replicated and kept in journal checkpoints by existing code. Each change rewrites all files, so they are limited to 1 MiB. The archive lacks them |

A logical slot is more than its state file. Without the serialized snapshot at its restart LSN, a decoder becomes consistent later and skips
transactions. Without `pg_logical/mappings` it misreads rewritten catalogs. Only that one snapshot of each slot is saved: with one stalled slot, all of them
would grow by about 1 MB a day.

A lease ends a minute after its compute, and a `write` token cannot release a long one. So the leader itself refuses to release an entry that a
slot needs. The lease remains, so that the controller normally asks only for older entries.

Persistent physical slots stay refused. They would invite streaming from the compute, which [can send a fragment](compute-replicas.md) that its successor lacks.

## Checks before the fencing

The port and conflicting settings are in the stored configuration, which was restored only after the fencing. A start now mounts the newest state once without
a writer, and runs `postgres -C` there; `shared_memory_size` makes it check combinations and load libraries. It does so only if a writer is running, so a start after a kill does
not pay for it. A port in use is normal if the predecessor has it, so each primary binds an abstract socket that names its database and port.
