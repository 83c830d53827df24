-- Moves relations and a database between tablespaces.
\set original_database :DBNAME
CREATE TABLESPACE tablespaces_kept LOCATION '';
CREATE TABLESPACE tablespaces_dropped LOCATION '';

CREATE TABLE tablespaces_rows (id int PRIMARY KEY, label text) TABLESPACE tablespaces_dropped;
INSERT INTO tablespaces_rows SELECT id, md5(id::text) FROM generate_series(1, 3000) id;
DELETE FROM tablespaces_rows WHERE id % 3 = 0;
VACUUM tablespaces_rows;
-- Logs an image of every page, including those of the maps.
ALTER TABLE tablespaces_rows SET TABLESPACE tablespaces_kept;
ALTER INDEX tablespaces_rows_pkey SET TABLESPACE tablespaces_kept;
UPDATE tablespaces_rows SET label = repeat(label, 3) WHERE id % 5 = 0;

-- Each move is a file copy and a drop. The second returns the relations to their former keys.
CREATE DATABASE tablespaces_moved TEMPLATE template0 STRATEGY FILE_COPY;
\connect tablespaces_moved
CREATE TABLE items AS SELECT generate_series(1, 5000) id;
CREATE TABLE fixed_items TABLESPACE tablespaces_kept AS TABLE items;
\connect :original_database
ALTER DATABASE tablespaces_moved SET TABLESPACE tablespaces_dropped;
\connect tablespaces_moved
DELETE FROM items WHERE id > 1000;
VACUUM items;
\connect :original_database
ALTER DATABASE tablespaces_moved SET TABLESPACE pg_default;
-- One copy record for each tablespace.
CREATE DATABASE tablespaces_copied TEMPLATE tablespaces_moved STRATEGY FILE_COPY;
DROP DATABASE tablespaces_moved;
DROP TABLESPACE tablespaces_dropped;
