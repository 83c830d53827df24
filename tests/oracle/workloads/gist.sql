-- Logs every page-changing record type of the Gist resource manager.
SELECT setseed(0.4);
SET enable_seqscan = off;
SET enable_bitmapscan = off;

-- PAGE_UPDATE and PAGE_SPLIT.
CREATE TABLE gist_points (id int, position point) WITH (autovacuum_enabled = off);
CREATE INDEX gist_points_position ON gist_points USING gist (position);
INSERT INTO gist_points SELECT id, point(random(), random()) FROM generate_series(1, 4000) id;

-- An index scan marks dead entries, which inserts into full pages remove: DELETE.
DELETE FROM gist_points WHERE id % 3 = 0;
SELECT count(id) FROM gist_points WHERE position <@ box '(0,0),(1,1)';
INSERT INTO gist_points SELECT id, point(random(), random()) FROM generate_series(4001, 7000) id;

-- PAGE_UPDATE with many deletions, and PAGE_DELETE.
DELETE FROM gist_points WHERE position[0] < 0.6 OR id % 5 = 0;
VACUUM gist_points;
-- Deleted pages become reusable once the transaction ID has advanced: PAGE_REUSE.
SELECT pg_current_xact_id();
SELECT pg_current_xact_id();
DELETE FROM gist_points WHERE id % 97 = 0;
VACUUM gist_points;
INSERT INTO gist_points SELECT id, point(random(), random()) FROM generate_series(7001, 9000) id;

-- Keys of up to 1.9 kB give a deep tree, splits of internal pages and keys that change in size.
CREATE TABLE gist_documents (id int, document tsvector) WITH (autovacuum_enabled = off);
CREATE INDEX gist_documents_document ON gist_documents
    USING gist (document tsvector_ops (siglen = 1900));
INSERT INTO gist_documents
    SELECT id, array_to_tsvector(ARRAY(
        SELECT (random() * 1e6)::int::text FROM generate_series(0, id * 37 % 600)))
    FROM generate_series(1, 300) id;
DELETE FROM gist_documents WHERE id % 4 > 0;
VACUUM gist_documents;

RESET enable_seqscan;
RESET enable_bitmapscan;
