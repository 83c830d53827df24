# A saved logical slot omitted rows after another server had been the writer

Found by an independent test of the clients and connectors, by a model. It needs no fault.

## How it showed

A compute had a logical slot, and stopped. Its stock standby was promoted, and `wal follow` continued the log from that server. After the database had moved in
again, the slot was `reserved` and advanced without an error. `pgoutput` returned 1 of 101 inserts if the standby had changed the publication and vacuumed
that catalog. On PostgreSQL 15, it returned none if the standby's `wal_level` was `replica`.

## Cause

A slot's `catalog_xmin` and its need for `wal_level = logical` bind only a server that has the slot. The log kept the saved files whoever wrote it, and the next compute loaded them.

## Fix

Beside valid slots, a compute saves `pg_wal/slot_owner`: its writer epoch, and the log's end when it opened the writer. Before its first append, the next compute reads the last
entry with WAL. If that is of another epoch, and the log has grown, it invalidates the slots. It saves the outcome with its own epoch, so a failed start hides nothing.
That covers followers, `wal append` and the libraries, of any release.

A compute of 0.3.0 saves no owner, and removes the file with its first save. Its slots are invalidated if the log has changed its timeline since their lowest `restart_lsn`, as each promotion does.
That misses a foreign server that continues the same timeline, and it invalidates all slots if one is that old.

| Rejected | Why |
|---|---|
| Remove the slots | A consumer that creates a missing slot would skip the changes without an error |
| Let the follower and `wal append` remove them | It misses the libraries and 0.3.0, and a writer whose first append is refused would destroy valid slots |
| Let the leader remove them at a foreign append | It cannot recognize a compute of 0.3.0 after a failover |
| Compare `active_writer_epoch` | It is 0 after any writer that has appended nothing |

The slot still retains the log while the other server writes, until a compute starts. The saved settings of `ALTER SYSTEM` still return.

## Tests

`tests/compute/test_slots_after_other_writer.py`. The author of the fix ran nothing with the program of 0.3.0, although this file said so. A later independent test,
by a model, ran it with servers of this release before the activation:

| Computes | Result |
|---|---|
| 0.3.0 creates the slot, and this release follows | The slot is valid, and returns every row |
| 0.3.0 creates the slot, a promoted standby writes, and this release follows | The slot is invalid |
| This release creates the slot, a promoted standby writes, and 0.3.0 and this release follow | The slot is invalid |
| Four rollbacks to 0.3.0 and upgrades, with stops, kills, `ALTER SYSTEM` and a consumer | Three invalidated the slot before the correction below. With it, the slot returns every row after each |

## Cost

With valid slots, a compute's start makes one binary search of the log and one more save.

## Independent test

A model that had not written the fix found a regression. After a rollback of the compute to 0.3.0 and another upgrade, all slots were invalid
unless that compute had saved a file: it had left the earlier owner in place, and so counted as a server without the slots.

The check now goes back through the writer epochs after the owner's. One whose WAL starts with a no-op record is a compute of 0.3.0, because PostgreSQL
writes none. Any other invalidates the slots, also if such a compute has followed it. Each of those epochs costs a nested binary search of the log.

`test_slot_is_kept_after_computes_that_save_no_owner` imitates 0.3.0 with a hook. Both outcomes were also run with the program of 0.3.0.
