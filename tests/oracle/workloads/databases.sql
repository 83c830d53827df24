-- Both CREATE DATABASE strategies, DROP DATABASE, and the reuse of a database's relation numbers.
\set original_database :DBNAME
CREATE DATABASE databases_template TEMPLATE template0 STRATEGY FILE_COPY;
\connect databases_template
CREATE TABLE items (id int PRIMARY KEY, label text);
INSERT INTO items SELECT id, repeat('x', 100) FROM generate_series(1, 5000) id;
CREATE UNLOGGED TABLE unlogged_items (id int PRIMARY KEY);
DELETE FROM items WHERE id % 4 = 0;
VACUUM items;
\connect :original_database
CREATE DATABASE databases_copied TEMPLATE databases_template STRATEGY FILE_COPY OID 3000000000;
CREATE DATABASE databases_logged TEMPLATE databases_template STRATEGY WAL_LOG;

-- The template and its copy change independently.
\connect databases_template
UPDATE items SET label = 'template' WHERE id % 3 = 0;
DELETE FROM items WHERE ctid >= '(40,0)';
VACUUM items;
\connect databases_copied
UPDATE items SET label = 'copy' WHERE id % 5 = 0;
INSERT INTO items SELECT id, repeat('y', 100) FROM generate_series(5001, 9000) id;
DROP TABLE unlogged_items;
\connect databases_logged
DELETE FROM items WHERE id % 7 = 0;

-- A copy of a copy outlives its source, whose OID a shorter copy then takes.
\connect :original_database
CREATE DATABASE databases_second_copy TEMPLATE databases_copied STRATEGY FILE_COPY;
DROP DATABASE databases_copied;
CREATE DATABASE databases_reused TEMPLATE databases_template STRATEGY FILE_COPY OID 3000000000;
DROP DATABASE databases_template;
\connect databases_reused
INSERT INTO items SELECT id, 'reused' FROM generate_series(9001, 12000) id;
\connect databases_second_copy
DELETE FROM items WHERE id > 3000;
VACUUM items;
