-- Logs Generic records, with images and with deltas, through the bloom extension.
CREATE EXTENSION IF NOT EXISTS bloom;
CREATE TABLE generic_rows (id int, label text) WITH (autovacuum_enabled = off);
INSERT INTO generic_rows SELECT id, md5(id::text) FROM generate_series(1, 500) id;
CREATE INDEX generic_rows_signature ON generic_rows USING bloom (id, label) WITH (length = 400);
INSERT INTO generic_rows SELECT id, md5(id::text) FROM generate_series(501, 2500) id;

-- Vacuum shortens and deletes pages, which later inserts reuse.
DELETE FROM generic_rows WHERE id % 3 = 0 OR id BETWEEN 800 AND 1600;
VACUUM generic_rows;
INSERT INTO generic_rows SELECT id, md5(id::text) FROM generate_series(2501, 3800) id;
