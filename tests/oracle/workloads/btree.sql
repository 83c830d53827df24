-- Logs every page-changing record type of the Btree resource manager.
SELECT setseed(0.1);
SET enable_seqscan = off;
SET enable_bitmapscan = off;

-- Incompressible 640-byte keys give a tree of four levels: NEWROOT, INSERT_LEAF, INSERT_UPPER, and
-- SPLIT_L and SPLIT_R of leaf and internal pages.
CREATE FUNCTION btree_make_key(id int) RETURNS text LANGUAGE sql IMMUTABLE AS
$$ SELECT lpad(id::text, 6, '0') || string_agg(md5(id || ':' || part), '')
   FROM generate_series(1, 20) part $$;
CREATE TABLE btree_deep (id int) WITH (autovacuum_enabled = off);
CREATE INDEX btree_deep_key ON btree_deep ((btree_make_key(id) COLLATE "C"));
INSERT INTO btree_deep SELECT id FROM generate_series(1, 2000) id ORDER BY random();

-- Deletion of whole subtrees: VACUUM, MARK_PAGE_HALFDEAD, UNLINK_PAGE and META_CLEANUP.
DELETE FROM btree_deep WHERE id BETWEEN 300 AND 1200;
VACUUM btree_deep;
-- One remaining leaf moves the fast root down: UNLINK_PAGE_META.
DELETE FROM btree_deep WHERE id < 2000;
VACUUM btree_deep;
-- Deleted pages become reusable once the transaction ID has advanced.
SELECT pg_current_xact_id();
SELECT pg_current_xact_id();
VACUUM btree_deep;
-- Splits of the fast root: INSERT_META and REUSE_PAGE.
INSERT INTO btree_deep SELECT id FROM generate_series(1, 500) id ORDER BY random();

-- Duplicates: DEDUP, and VACUUM with shortened posting lists.
CREATE TABLE btree_duplicates (id int, frequent int, rare int, label text)
    WITH (autovacuum_enabled = off);
CREATE INDEX btree_duplicates_frequent ON btree_duplicates (frequent);
CREATE INDEX btree_duplicates_rare ON btree_duplicates (rare, label);
INSERT INTO btree_duplicates
    SELECT id, id % 5, id % 700, CASE WHEN id % 700 > 20 THEN repeat('x', id % 700 % 30) END
    FROM generate_series(1, 6000) id;
DELETE FROM btree_duplicates WHERE id % 3 = 0 OR random() < 0.3;
VACUUM btree_duplicates;
-- Reused heap slots lie inside posting lists: INSERT_POST, and splits that divide a posting list.
INSERT INTO btree_duplicates
    SELECT id, id % 2, id % 30, CASE WHEN id % 30 > 20 THEN repeat('x', id % 30) END
    FROM generate_series(6001, 10000) id;

-- With few posting tuples on a page, some splits put the new tuple first on the right page while
-- the posting tuple that it divides stays on the left.
CREATE TABLE btree_wide_duplicates (id int, key int) WITH (autovacuum_enabled = off);
CREATE INDEX btree_wide_duplicates_key ON btree_wide_duplicates
    ((btree_make_key(key) || btree_make_key(-key)));
INSERT INTO btree_wide_duplicates SELECT id, 1 + id % 20 FROM generate_series(1, 2000) id;
DELETE FROM btree_wide_duplicates WHERE random() < 0.3;
VACUUM btree_wide_duplicates;
INSERT INTO btree_wide_duplicates
    SELECT id, 1 + (random() * 19)::int FROM generate_series(1, 600) id;

-- Updates that leave a key unchanged cause bottom-up deletion: DELETE.
CREATE TABLE btree_versions (id int PRIMARY KEY, bucket int, version int)
    WITH (autovacuum_enabled = off);
CREATE INDEX btree_versions_bucket ON btree_versions (bucket);
CREATE INDEX btree_versions_version ON btree_versions (version);
INSERT INTO btree_versions SELECT id, id / 4, 0 FROM generate_series(1, 800) id;
SELECT 'UPDATE btree_versions SET version = version + 1 WHERE random() < 0.4'
    FROM generate_series(1, 10) \gexec
-- An index scan marks dead entries, which later inserts remove: DELETE.
DELETE FROM btree_versions WHERE id % 2 = 0;
SELECT count(bucket) FROM btree_versions WHERE id > 0;
INSERT INTO btree_versions SELECT id, id / 4, 0 FROM generate_series(2, 800, 2) id;

RESET enable_seqscan;
RESET enable_bitmapscan;
