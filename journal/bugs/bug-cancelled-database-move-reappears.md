# A cancelled `ALTER DATABASE ... SET TABLESPACE` reappears at each start

**Found by** an independent test of the connectors, by a model.

**Symptom.** The statement is cancelled after its copy, and the compute restarts cleanly. The repeated move fails with `some relations of database
"shop" are already in tablespace`, and `DROP TABLESPACE` with `is not empty`. The store keeps a second copy of the database. Stock PostgreSQL accepts
both statements.

**Cause.** PostgreSQL's `movedb_failure_callback` removes the logged copy without a record, so `src/cli/compute_command.cc` lists it again.

**Fix.** A writer omits from its data directory each directory that has a relation map outside of its database's default tablespace, which is the state that PostgreSQL had left.
It shows the directory while any row version of the database's `pg_class` names a relation there, since later statements can have created one; that relation prevents both statements anyway.
The rule also covers a kill during the move, on either side of its commit.

**The first fix lost commits on standbys.** It logged the directory's drop, with the record of `DROP DATABASE`. The replay of that record discards all buffers of the database, in every tablespace and even if they are dirty,
and by PostgreSQL's source its logical slots. PostgreSQL's own move flushes them first, and keeps the database locked. An independent test of the fix, by a model, committed a table after the cancellation and restarted the compute.
A stock standby and a replica then answered `relation "item" does not exist`. No release had that fix.

**Tests.** `test_cancelled_database_move_can_be_repeated_after_a_restart`, `test_start_after_a_cancelled_move_keeps_the_rows_of_standbys` and `test_table_in_the_destination_of_a_cancelled_move_is_kept`
in `tests/compute/test_cancelled_statements.py`.

**Cost.** None: a start already reads both catalogs.

## Open

The store keeps the copy until the move is repeated or [the database is dropped](bug-cancelled-database-drop-stays-in-store.md). Restores, mounts and standbys have it, as after stock recovery, and by the code it counts toward the size limit.
`test_copy_of_a_cancelled_move_leaves_the_store` is expected to fail.

| Option | Why not |
|---|---|
| Log a file copy before the drop, so that a standby flushes the database | The drop still discards its pending syncs and its logical slots, and ends its sessions |
| Drop the relations with an abort record | Not built. It needs an unused transaction ID, and leaves the relation map |
