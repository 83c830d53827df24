-- Changes the visibility map and the free space map without block references.
CREATE EXTENSION IF NOT EXISTS pg_visibility;

-- One row a page; 4,200 pages need two free space map leaves.
CREATE TABLE maps_rows (id int, body text) WITH (autovacuum_enabled = off, fillfactor = 10);
INSERT INTO maps_rows SELECT id, repeat('x', 500) FROM generate_series(0, 4199) id;
VACUUM (FREEZE) maps_rows;

-- Each kind of visibility map clear. The first update moves rows between all-visible pages.
UPDATE maps_rows SET body = (SELECT string_agg(md5(part::text), '') FROM generate_series(1, 50) part)
    WHERE id % 401 = 0;
UPDATE maps_rows SET id = id WHERE id % 97 = 0;
DELETE FROM maps_rows WHERE id % 89 = 0;
SELECT count(*) FROM (SELECT FROM maps_rows WHERE id % 83 = 0 FOR UPDATE) locked;
INSERT INTO maps_rows SELECT -id, 'small' FROM generate_series(1, 100) id;
COPY maps_rows (id) FROM PROGRAM 'seq -300 -101';

-- Truncation within the second leaf, at the leaf boundary, and within a visibility map byte.
DELETE FROM maps_rows WHERE ctid >= '(4100,0)';
VACUUM maps_rows;
DELETE FROM maps_rows WHERE ctid >= '(3000,0)';
VACUUM maps_rows;
INSERT INTO maps_rows SELECT id, repeat('y', 500) FROM generate_series(5000, 6700) id;
DELETE FROM maps_rows WHERE ctid >= '(4069,0)';
VACUUM maps_rows;
DELETE FROM maps_rows WHERE ctid >= '(501,0)';
VACUUM maps_rows;
UPDATE maps_rows SET body = 'changed' WHERE id = 3;
INSERT INTO maps_rows SELECT id, repeat('z', 500) FROM generate_series(7000, 7300) id;

-- Truncation of the visibility map alone. The second clear recreates a page of it.
CREATE TABLE maps_cleared (id int) WITH (autovacuum_enabled = off);
INSERT INTO maps_cleared SELECT generate_series(1, 2000);
VACUUM maps_cleared;
DELETE FROM maps_cleared WHERE id = 1;
SELECT pg_truncate_visibility_map('maps_cleared');
DELETE FROM maps_cleared WHERE id = 1500;

-- Truncation to zero blocks, by vacuum and within the creating transaction.
CREATE TABLE maps_emptied (id int) WITH (autovacuum_enabled = off);
INSERT INTO maps_emptied SELECT generate_series(1, 3000);
DELETE FROM maps_emptied;
VACUUM maps_emptied;
INSERT INTO maps_emptied SELECT generate_series(1, 500);
BEGIN;
CREATE TABLE maps_truncated (id int PRIMARY KEY);
INSERT INTO maps_truncated SELECT generate_series(1, 3000);
TRUNCATE maps_truncated;
INSERT INTO maps_truncated SELECT generate_series(1, 300);
COMMIT;
