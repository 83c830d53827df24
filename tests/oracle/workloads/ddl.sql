-- Creates, rewrites and drops relations.
CREATE TABLE ddl_rows (id serial PRIMARY KEY, label text);
INSERT INTO ddl_rows (label) SELECT md5(id::text) FROM generate_series(1, 2000) id;
CREATE INDEX CONCURRENTLY ddl_rows_label ON ddl_rows (label);
VACUUM ddl_rows;

VACUUM FULL ddl_rows;
CLUSTER ddl_rows USING ddl_rows_label;
ALTER TABLE ddl_rows ALTER id TYPE bigint, ADD weight float DEFAULT random();
REINDEX TABLE CONCURRENTLY ddl_rows;
CREATE MATERIALIZED VIEW ddl_view AS SELECT id, label FROM ddl_rows WHERE id % 2 = 0;
CREATE UNIQUE INDEX ON ddl_view (id);
DELETE FROM ddl_rows WHERE id % 3 = 0;
REFRESH MATERIALIZED VIEW CONCURRENTLY ddl_view;
REFRESH MATERIALIZED VIEW ddl_view;
CREATE TABLE ddl_copy AS TABLE ddl_rows;
TRUNCATE ddl_rows RESTART IDENTITY;
INSERT INTO ddl_rows (label) VALUES ('after truncation');

-- Catalogs whose relation numbers are in pg_filenode.map, one of them shared.
VACUUM FULL pg_type;
VACUUM FULL pg_shdescription;

CREATE TEMPORARY TABLE ddl_temporary AS TABLE ddl_copy;
SELECT lo_from_bytea(0, convert_to(repeat(md5('large object'), 1000), 'UTF8')) > 0;
