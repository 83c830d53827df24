"""SQL that changes every kind of state outside relation files."""

import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tests.support import postgres

BEFORE_BACKUP = """
CREATE TABLE important AS SELECT generate_series(1, 5000) AS id;
CREATE TABLE locked (id int PRIMARY KEY, value int);
INSERT INTO locked SELECT generate_series(1, 100), 0;
CREATE TABLE events (name text);
CREATE UNLOGGED TABLE old_unlogged (id int PRIMARY KEY);
INSERT INTO old_unlogged VALUES (1);
CREATE PROCEDURE create_multixacts(count int) LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN 1..count LOOP
    PERFORM FROM locked WHERE id = i % 50 + 1 FOR SHARE;
    BEGIN
      UPDATE locked SET value = value + 1 WHERE id = i % 50 + 1;
      IF i % 7 = 0 THEN RAISE 'rolled back'; END IF;
    EXCEPTION WHEN raise_exception THEN END;
    COMMIT;
  END LOOP;
END $$;
CALL create_multixacts(300);
BEGIN; INSERT INTO events VALUES ('old_kept'); PREPARE TRANSACTION 'old_kept';
BEGIN; INSERT INTO events VALUES ('old_committed'); PREPARE TRANSACTION 'old_committed';
SELECT pg_replication_origin_create(name) FROM unnest('{kept,advanced,dropped}'::text[]) name;
SELECT pg_replication_origin_advance(name, '0/100') FROM unnest('{kept,dropped}'::text[]) name;
"""

AFTER_BACKUP = """
COMMIT PREPARED 'old_committed';
BEGIN; INSERT INTO events VALUES ('aborted'); PREPARE TRANSACTION 'aborted';
ROLLBACK PREPARED 'aborted';
CALL create_multixacts(3000);
CREATE TABLESPACE new_space LOCATION '';
CREATE TABLESPACE empty_space LOCATION '';
CREATE TABLESPACE dropped_space LOCATION '';
DROP TABLESPACE dropped_space;
CREATE TABLE in_new_space TABLESPACE new_space AS SELECT generate_series(1, 1000) AS id;
CREATE UNLOGGED TABLE new_unlogged (id int PRIMARY KEY);
INSERT INTO new_unlogged VALUES (1);
CREATE DATABASE logged STRATEGY WAL_LOG;
CREATE DATABASE dropped;
DROP DATABASE dropped;
VACUUM FULL pg_class, pg_authid, pg_database;
\\connect logged
CREATE TABLE inherited AS SELECT generate_series(1, 100) AS id;
VACUUM FULL pg_attribute;
\\connect postgres
CREATE DATABASE copied TEMPLATE logged STRATEGY FILE_COPY;
ALTER DATABASE logged SET TABLESPACE new_space;
-- A state file of several pages.
BEGIN;
DO $$ BEGIN FOR i IN 1..5000 LOOP
  BEGIN INSERT INTO events VALUES ('new_kept'); EXCEPTION WHEN OTHERS THEN END;
END LOOP; END $$;
SELECT FROM locked WHERE id > 90 FOR KEY SHARE;
PREPARE TRANSACTION 'new_kept';
UPDATE locked SET value = 1 WHERE id > 90;
SELECT pg_replication_origin_drop('dropped');
SELECT pg_replication_origin_session_setup('advanced');
BEGIN;
SELECT pg_replication_origin_xact_setup('0/200', '2020-01-01 00:00:00+00');
INSERT INTO events VALUES ('replicated');
COMMIT;
"""

CONSUME_IDS = "DO $$ BEGIN FOR i IN 1..{} LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$"


@contextmanager
def open_session(server: postgres.PostgresServer) -> Iterator[Callable[[str], str]]:
    """Yields a function that runs statements in one session and returns the last one's row."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    arguments = [*server.get_psql_arguments(), "--set=ON_ERROR_STOP=1"]
    with postgres.start_program("psql", *arguments, **pipes) as process:

        def run_statements(script: str) -> str:
            assert process.stdout is not None
            print(script, file=process.stdin, flush=True)
            return str(process.stdout.readline()).strip()

        yield run_statements
