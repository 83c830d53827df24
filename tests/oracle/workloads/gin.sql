-- Logs every record type of the Gin resource manager.
SELECT setseed(0.3);

-- Long keys give an entry tree of three levels: INSERT and SPLIT of leaf and internal pages.
CREATE TABLE gin_entries (id int, keys text[]) WITH (autovacuum_enabled = off);
CREATE INDEX gin_entries_keys ON gin_entries USING gin (keys) WITH (fastupdate = off);
INSERT INTO gin_entries
    SELECT id, ARRAY[(SELECT string_agg(md5(id % 600 || ':' || part), '')
                      FROM generate_series(1, 12) part), (id % 10)::text, NULL]
    FROM generate_series(1, 900) id;
DELETE FROM gin_entries WHERE id % 3 = 0;
VACUUM gin_entries;  -- VACUUM_PAGE

-- The pending list: INSERT_LISTPAGE, UPDATE_META_PAGE and DELETE_LISTPAGE. The last row spans pages.
CREATE TABLE gin_pending (keys int[]) WITH (autovacuum_enabled = off);
CREATE INDEX gin_pending_keys ON gin_pending USING gin (keys) WITH (gin_pending_list_limit = 256);
INSERT INTO gin_pending
    SELECT ARRAY(SELECT key FROM generate_series(id % 50, id % 50 + 20) key)
    FROM generate_series(1, 1000) id;
INSERT INTO gin_pending SELECT ARRAY(SELECT generate_series(1, 1000));
SELECT gin_clean_pending_list('gin_pending_keys');

-- Posting trees. A low fillfactor spreads the rows, so that a heap pointer takes two bytes.
CREATE TABLE gin_postings (id int, keys int[], padding char(400) DEFAULT '')
    WITH (autovacuum_enabled = off, fillfactor = 10);
ALTER TABLE gin_postings ALTER padding SET STORAGE plain;
CREATE INDEX gin_postings_keys ON gin_postings USING gin (keys) WITH (gin_pending_list_limit = 64);
-- CREATE_PTREE, SPLIT of data pages, and INSERT into leaf and internal data pages.
INSERT INTO gin_postings (id, keys, padding)
    SELECT id, ARRAY[0, 1 + id % 2], CASE WHEN id % 8 = 0 THEN '' END
    FROM generate_series(1, 24000) id;
SELECT gin_clean_pending_list('gin_postings_keys');
-- VACUUM_DATA_LEAF_PAGE with replaced and deleted segments, and DELETE_PAGE.
DELETE FROM gin_postings WHERE id BETWEEN 5000 AND 16000 OR id % 11 = 0;
VACUUM gin_postings;
-- Reused heap slots add single items to existing segments, and divide full segments.
ALTER INDEX gin_postings_keys SET (fastupdate = off);
INSERT INTO gin_postings (id, keys, padding)
    SELECT id, ARRAY[0, 1], NULL FROM generate_series(24001, 25500) id;
