-- Logs every record type of the Hash resource manager.
SELECT setseed(0.2);
SET enable_seqscan = off;
SET enable_bitmapscan = off;

-- INIT_META_PAGE, INIT_BITMAP_PAGE and INSERT. Growth adds SPLIT_ALLOCATE_PAGE, SPLIT_PAGE,
-- SPLIT_COMPLETE and SPLIT_CLEANUP; duplicates add ADD_OVFL_PAGE.
CREATE TABLE hash_rows (id int, key int) WITH (autovacuum_enabled = off);
CREATE INDEX hash_rows_key ON hash_rows USING hash (key);
INSERT INTO hash_rows
    SELECT id, CASE WHEN id % 4 = 0 THEN id ELSE id % 3 END FROM generate_series(1, 11000) id;

-- An index scan marks dead entries, which inserts into full pages remove: VACUUM_ONE_PAGE.
DELETE FROM hash_rows WHERE key = 1 AND id % 7 = 0;
SELECT count(id) FROM hash_rows WHERE key = 1;
INSERT INTO hash_rows SELECT id, 1 FROM generate_series(11001, 11500) id;

-- Compaction of overflow chains: DELETE, MOVE_PAGE_CONTENTS, SQUEEZE_PAGE and UPDATE_META_PAGE.
DELETE FROM hash_rows WHERE (key = 0 AND random() < 0.3) OR (key = 2 AND random() < 0.9);
VACUUM hash_rows;
-- Reuse of the freed overflow pages.
INSERT INTO hash_rows SELECT id, 2 FROM generate_series(11501, 13500) id;
DELETE FROM hash_rows WHERE key = 1 OR random() < 0.2;
SELECT count(id) FROM hash_rows WHERE key = 2;  -- Makes DELETE clear the dead tuples flag.
VACUUM hash_rows;

-- More than 512 initial buckets take the multi-phase formula of INIT_META_PAGE.
CREATE TABLE hash_large (key int) WITH (autovacuum_enabled = off, fillfactor = 10);
INSERT INTO hash_large SELECT generate_series(1, 2200);
CREATE INDEX hash_large_key ON hash_large USING hash (key) WITH (fillfactor = 10);

-- The init fork of an unlogged index is logged with the same record types.
CREATE UNLOGGED TABLE hash_unlogged (key int);
CREATE INDEX hash_unlogged_key ON hash_unlogged USING hash (key);

RESET enable_seqscan;
RESET enable_bitmapscan;
