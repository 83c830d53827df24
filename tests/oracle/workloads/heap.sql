-- Logs every record type of the Heap and Heap2 resource managers.
SELECT setseed(0.2);
CREATE EXTENSION IF NOT EXISTS dblink;

-- INSERT, and the INIT variants of INSERT and MULTI_INSERT.
CREATE TABLE heap_rows (id int PRIMARY KEY, counter int, prefix text, body text, suffix text)
    WITH (autovacuum_enabled = off, fillfactor = 80);
INSERT INTO heap_rows
    SELECT id, 0, md5(id::text), repeat('b', id % 200), CASE WHEN id % 3 > 0 THEN 'suffix' END
    FROM generate_series(1, 3000) id;
COPY heap_rows (id) FROM PROGRAM 'seq 3001 6000';

-- HOT_UPDATE with a shared prefix and suffix, UPDATE within and across pages, and PRUNE.
SELECT 'UPDATE heap_rows SET counter = counter + 1 WHERE id % 7 = 0' FROM generate_series(1, 6) \gexec
UPDATE heap_rows SET id = -id WHERE id % 11 = 0;
UPDATE heap_rows SET body = repeat('c', 900) WHERE id % 13 = 0;
CHECKPOINT;
UPDATE heap_rows SET suffix = NULL, prefix = 'short' WHERE random() < 0.1;

-- Values in the TOAST table.
INSERT INTO heap_rows (id, body)
    SELECT id, (SELECT string_agg(md5(id || ':' || part), '') FROM generate_series(1, 400) part)
    FROM generate_series(7001, 7020) id;
UPDATE heap_rows SET body = body || 'longer' WHERE id > 7010;

-- DELETE, VACUUM, VISIBLE, FREEZE_PAGE and INPLACE, then the reuse of line pointers.
DELETE FROM heap_rows WHERE id % 5 = 0;
VACUUM (FREEZE, ANALYZE) heap_rows;
COPY heap_rows (id) FROM PROGRAM 'seq 8001 9000';

-- Speculative insertion: HEAP_CONFIRM and LOCK.
INSERT INTO heap_rows (id, counter) SELECT id, 0 FROM generate_series(1, 400) id
    ON CONFLICT (id) DO UPDATE SET counter = heap_rows.counter + 1;

-- Each lock strength, and multixacts from subtransactions.
BEGIN;
SELECT count(*) FROM (SELECT FROM heap_rows WHERE id % 17 = 0 FOR KEY SHARE) locked;
SAVEPOINT first_savepoint;
SELECT count(*) FROM (SELECT FROM heap_rows WHERE id % 34 = 0 FOR SHARE) locked;
SAVEPOINT second_savepoint;
SELECT count(*) FROM (SELECT FROM heap_rows WHERE id % 51 = 0 FOR NO KEY UPDATE) locked;
UPDATE heap_rows SET counter = -1 WHERE id % 68 = 0;
ROLLBACK TO second_savepoint;
SELECT count(*) FROM (SELECT FROM heap_rows WHERE id % 19 = 0 FOR UPDATE) locked;
DELETE FROM heap_rows WHERE id % 102 = 0;
COMMIT;

-- A key-share lock on rows with an uncommitted update: LOCK_UPDATED.
BEGIN;
UPDATE heap_rows SET counter = 100 WHERE id BETWEEN 1 AND 50;
PREPARE TRANSACTION 'heap_update';
SELECT count(*) FROM (SELECT FROM heap_rows WHERE id BETWEEN 1 AND 50 FOR KEY SHARE) locked;
COMMIT PREPARED 'heap_update';

-- Aborted changes, and the freezing of multixacts.
BEGIN;
INSERT INTO heap_rows (id) SELECT generate_series(10001, 10500);
UPDATE heap_rows SET counter = 7 WHERE id % 9 = 0;
ROLLBACK;
VACUUM (FREEZE) heap_rows;

-- A failed speculative insertion deletes its tuple. The index expression inserts the conflicting
-- row from another session at its second evaluation, which follows the heap insertion.
CREATE TABLE heap_conflicts (id int);
CREATE FUNCTION heap_insert_conflict(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF current_setting('heap.call_count', true) IS NOT NULL THEN
        IF set_config('heap.call_count', current_setting('heap.call_count') || '+', false) = '++' THEN
            PERFORM public.dblink_exec(
                format('host=%s user=%s dbname=%s', current_setting('unix_socket_directories'),
                       current_user, current_database()),
                format('INSERT INTO heap_conflicts VALUES (%s)', id));
        END IF;
    END IF;
    RETURN id;
END $$;
CREATE UNIQUE INDEX ON heap_conflicts (heap_insert_conflict(id));
SET heap.call_count = '';
INSERT INTO heap_conflicts VALUES (1) ON CONFLICT DO NOTHING;

-- An update that moves a row to another partition, and old tuples in the record.
CREATE TABLE heap_partitioned (id int, label text) PARTITION BY HASH (id);
CREATE TABLE heap_even PARTITION OF heap_partitioned FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE heap_odd PARTITION OF heap_partitioned FOR VALUES WITH (MODULUS 2, REMAINDER 1);
ALTER TABLE heap_even REPLICA IDENTITY FULL;
INSERT INTO heap_partitioned SELECT id, md5(id::text) FROM generate_series(1, 500) id;
UPDATE heap_partitioned SET id = id + 1;

-- Tuples without data fill all 291 line pointers of a page.
CREATE TABLE heap_empty_rows ();
INSERT INTO heap_empty_rows SELECT FROM generate_series(1, 1000);
DELETE FROM heap_empty_rows WHERE random() < 0.5;
VACUUM heap_empty_rows;
INSERT INTO heap_empty_rows SELECT FROM generate_series(1, 300);

BEGIN;
CREATE TABLE heap_frozen (id int);
COPY heap_frozen FROM PROGRAM 'seq 1 2000' WITH (FREEZE);
COMMIT;
