-- Adds applied and verification images with each compression method to the seed WAL, and the heap
-- record types that the index workloads lack.
CREATE TABLE fuzz_rows (id int PRIMARY KEY, label text) WITH (autovacuum_enabled = off);
SET wal_consistency_checking = 'all';
SELECT format('SET wal_compression = %s', method),
       format('INSERT INTO fuzz_rows VALUES (%s, %L)', id, method),
       'CREATE INDEX ON fuzz_rows (label)'
    FROM unnest(ARRAY['off', 'pglz', 'lz4', 'zstd']) WITH ORDINALITY AS methods (method, id) \gexec
RESET wal_consistency_checking;

INSERT INTO fuzz_rows VALUES (5, 'speculative') ON CONFLICT DO NOTHING;
UPDATE fuzz_rows SET id = id;
BEGIN;
SELECT FROM fuzz_rows FOR SHARE;
SAVEPOINT lock_upgrade;
UPDATE fuzz_rows SET label = label || '.';
COMMIT;
VACUUM FREEZE fuzz_rows;
DELETE FROM fuzz_rows;
VACUUM fuzz_rows;
DROP TABLE fuzz_rows;
