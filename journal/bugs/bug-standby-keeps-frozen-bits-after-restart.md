# A stock standby kept all-frozen bits on pages with locked rows

**Found by** an independent test of the compute, by a model.

**Symptom.** After `CREATE DATABASE ... TEMPLATE`, a base backup for a standby, a new compute and row locks, `pg_check_frozen` listed 9 rows on the standby.

**Cause.** [The copy's images](bug-copied-index-misses-rows-after-restart.md) also omit the visibility maps. The standby had the written maps and the successor the empty ones.
A lock logs the clearing of the bit only if the primary has it.

**Fix.** A starting compute logs the store's maps of each such database, so the standby loses the bits too. No map page shows that it was copied, and logging all maps at each start would
cost 32 MB for each TB. The sign is an all-visible page of `pg_class` or `pg_conversion` without its bit. The last images set those bits.

**Failed attempt.** The first sign was in `pg_class`, which the start reads anyway. An independent test of the fix, by a model, showed that any `VACUUM` of that catalog logs an image of its map, which erases the sign.
The second sign, in `pg_conversion` alone, was absent after a `VACUUM FULL` of the template, as a second test showed.

**Test.** `test_standby_keeps_no_frozen_bit_that_its_primary_has_lost` in `tests/compute/test_page_repairs.py`.

**Cost.** One image of each map page, at the first start after the copy.

**Not repaired.** A copy is not recognized if both happen: a `VACUUM FULL` of its template, and a `VACUUM` of its `pg_class`.
