-- Logs the LOG record of the Sequence resource manager from each of its sources.
CREATE SEQUENCE sequence_counter CACHE 3;
SELECT max(nextval('sequence_counter')) FROM generate_series(1, 2000);
SELECT setval('sequence_counter', 5000000000, false);
ALTER SEQUENCE sequence_counter INCREMENT -7 RESTART 9000;
SELECT nextval('sequence_counter');

CREATE TABLE sequence_rows (id smallint GENERATED ALWAYS AS IDENTITY);
INSERT INTO sequence_rows SELECT FROM generate_series(1, 100);
TRUNCATE sequence_rows RESTART IDENTITY;
INSERT INTO sequence_rows DEFAULT VALUES;

-- Only the init fork of an unlogged sequence is logged.
CREATE UNLOGGED SEQUENCE sequence_unlogged;
SELECT nextval('sequence_unlogged');
