# A base backup of a replica had pages from after its end

**Found by** an independent comparison with PostgreSQL's source, by a model.

**Symptom.** `pg_basebackup` of a replica exited with 0. After ten empty transactions on the restored server, 40 of 10,000 rows were gone:
the backup had the pages of a `DELETE` that the primary had rolled back, but not its WAL.

**Cause.** PostgreSQL ends a standby's backup at the minimum recovery point, which it advances before it writes a page. A replica read
its unwritten pages from the store at the replay position, which is later for a page that is dirty in shared buffers.

**Fix.** A replica reads the store at the lower of its replay position and the minimum recovery point in its `pg_control`. Any LSN that
never decreases and is not above the replay position is right for PostgreSQL's own reads, because it reads only pages whose changes it has written.

| Option | Why not |
|---|---|
| Refuse the backup, as the report proposed | A standby needs as many WAL senders as its primary, and no file operation tells `pg_backup_start` from a query |
| Limit only fetches, and compare written pages at the replay position | A page that was dropped after such a comparison must be fetched at or above its LSN, which is kept only for groups of pages |

**Test.** `test_no_page_of_a_replica_is_ahead_of_the_end_of_a_backup` in `tests/compute/test_wal_copies.py`.

**Cost.** A written page of a file that was created or truncated after the minimum recovery point stays a residual until that point advances:
with the next write of a newer page, or the next restartpoint. After `CREATE DATABASE ... STRATEGY FILE_COPY`, that can last a `checkpoint_timeout`. Two copies of `template1` left 1,620 residuals of 400 KB in total, where 0.3.0 had none.
