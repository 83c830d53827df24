-- Logs every record type of the BRIN resource manager.
SELECT setseed(0.6);

-- One row fills the usable part of a heap page, and each heap page is one range.
CREATE TABLE brin_rows (id int, label text COLLATE "C", padding char(500) DEFAULT '')
    WITH (autovacuum_enabled = off, fillfactor = 10);
ALTER TABLE brin_rows ALTER padding SET STORAGE plain;
-- CREATE_INDEX, REVMAP_EXTEND and INSERT.
CREATE INDEX brin_rows_label ON brin_rows USING brin (id, label) WITH (pages_per_range = 1);
INSERT INTO brin_rows (id, label) SELECT id, 'm' || id FROM generate_series(1, 1500) id;
-- More than 1,360 ranges need a second range map page, whose block is evacuated first: UPDATE.
SELECT brin_summarize_new_values('brin_rows_label');

-- Summaries that grow: SAMEPAGE_UPDATE, and UPDATE to existing and to new pages.
UPDATE brin_rows SET id = -id WHERE id % 5 = 0;
UPDATE brin_rows SET label = 'z' || repeat(md5(id::text), 1 + abs(id) % 8) WHERE id % 2 = 0;

-- DESUMMARIZE, and INSERT into the freed line pointers.
SELECT count(brin_desummarize_range('brin_rows_label', block))
    FROM generate_series(0, 1499, 7) block;
SELECT brin_summarize_new_values('brin_rows_label');

-- Ranges of several pages.
CREATE INDEX brin_rows_id ON brin_rows USING brin (id int4_minmax_multi_ops)
    WITH (pages_per_range = 16);
UPDATE brin_rows SET id = (random() * 1e6)::int WHERE id % 9 = 0;
SELECT brin_desummarize_range('brin_rows_id', 100);
