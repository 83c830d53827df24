-- Logs every record type of the SPGist resource manager.
SELECT setseed(0.5);

-- A root page that is still a leaf: ADD_LEAF and VACUUM_ROOT.
CREATE TABLE spgist_points (id int, position point) WITH (autovacuum_enabled = off);
CREATE INDEX spgist_points_position ON spgist_points USING spgist (position) INCLUDE (id);
INSERT INTO spgist_points SELECT id, point(random(), random()) FROM generate_series(1, 60) id;
DELETE FROM spgist_points WHERE id % 3 = 0;
VACUUM spgist_points;

-- PICKSPLIT and MOVE_LEAFS, also in the tree of null keys.
INSERT INTO spgist_points
    SELECT id, CASE WHEN id % 5 > 0 THEN point(random(), random()) END
    FROM generate_series(61, 5000) id;
-- VACUUM_LEAF with dead, moved and relinked tuples, and VACUUM_REDIRECT.
DELETE FROM spgist_points WHERE position[0] < 0.4 OR id % 3 = 0;
VACUUM spgist_points;
-- Inserts replace the dead tuples and the placeholders.
INSERT INTO spgist_points SELECT id, point(random(), random()) FROM generate_series(5001, 7500) id;

-- A radix tree with long shared prefixes: ADD_NODE and SPLIT_TUPLE, within and across pages.
CREATE TABLE spgist_texts (id int, key text COLLATE "C") WITH (autovacuum_enabled = off);
CREATE INDEX spgist_texts_key ON spgist_texts USING spgist (key);
CREATE FUNCTION spgist_make_text(part_count int, seed text) RETURNS text LANGUAGE sql AS
$$ SELECT string_agg(md5(seed || part), '') FROM generate_series(1, part_count) part $$;
INSERT INTO spgist_texts
    SELECT id, spgist_make_text(10 + id % 40, (id % 40)::text) || spgist_make_text(20, id::text)
    FROM generate_series(1, 1200) id;
INSERT INTO spgist_texts
    SELECT id, left(spgist_make_text(10 + id % 40, (id % 40)::text), (random() * 12)::int * 25)
               || chr(33 + (random() * 90)::int) || spgist_make_text(1 + id % 9, id::text)
    FROM generate_series(1201, 5000) id;
DELETE FROM spgist_texts WHERE id % 2 = 0;
VACUUM spgist_texts;
INSERT INTO spgist_texts
    SELECT id, spgist_make_text(1 + id % 12, id::text) FROM generate_series(5001, 6500) id;
DELETE FROM spgist_texts WHERE id % 7 > 0;
VACUUM spgist_texts;
-- Long keys that reach dead chains on full pages: MOVE_LEAFS that replaces a dead tuple.
INSERT INTO spgist_texts
    SELECT id, spgist_make_text(1, id::text) || repeat(md5(id::text), 40)
    FROM generate_series(5001, 5600) id;
