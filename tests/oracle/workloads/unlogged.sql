-- Init forks of a table, a sequence and each index type.
CREATE UNLOGGED TABLE unlogged_rows (id serial PRIMARY KEY, label text, tags int[], location point);
CREATE INDEX ON unlogged_rows USING hash (label);
CREATE INDEX ON unlogged_rows USING gin (tags);
CREATE INDEX ON unlogged_rows USING gist (location);
CREATE INDEX ON unlogged_rows USING spgist (location);
CREATE INDEX ON unlogged_rows USING brin (id);
INSERT INTO unlogged_rows (label, tags, location)
    SELECT id, ARRAY[id], point(id, id) FROM generate_series(1, 1000) id;
VACUUM unlogged_rows;
TRUNCATE unlogged_rows;

CREATE UNLOGGED TABLE unlogged_converted (id int PRIMARY KEY);
INSERT INTO unlogged_converted SELECT generate_series(1, 1000);
ALTER TABLE unlogged_converted SET LOGGED;
INSERT INTO unlogged_converted SELECT generate_series(1001, 1500);
ALTER TABLE unlogged_converted SET UNLOGGED;

CREATE UNLOGGED TABLE unlogged_dropped (id int PRIMARY KEY);
DROP TABLE unlogged_dropped;
