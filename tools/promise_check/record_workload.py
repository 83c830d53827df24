"""Records a base backup and the WAL of stock PostgreSQL 15, and the state of a stock standby after
each chunk.

Usage: python3 -m tools.promise_check.record_workload WORK_DIRECTORY ROUND_COUNT
Writes base/, wal/ and oracle.pickle to WORK_DIRECTORY/workload. One round is about 5 MB of WAL. A
key is (database, relation, fork, block). The oracle has, for each key, the chunk indexes at which
its value changed.
"""

import array
import os
import pickle
import random
import re
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import psycopg2

from tools.promise_check.common import (
    FORK_NUMBERS,
    PAGE_SIZE,
    SEGMENT_SIZE,
    SIZE_BLOCK,
    JsonObject,
    Key,
    format_lsn,
    get_segment_name,
    hash_masked_page,
    parse_lsn,
    read_wal,
    run_postgres_tool,
)

CHUNK_BYTES = 40_000
FULL_SCAN_INTERVAL_CHUNKS = 1000
BLOCK_REFERENCE_PATTERN = re.compile(r"rel \d+/(\d+)/(\d+)(?: fork (\w+))? blk (\d+)")
FILE_PATTERN = re.compile(r"base/(\d+)/(\d+)")
SCHEMA_SQL = """
CREATE TABLE queue (id bigserial PRIMARY KEY, payload text);
CREATE TABLE document (id int PRIMARY KEY, tags int[], body text);
CREATE INDEX ON document USING gin (tags);
INSERT INTO document SELECT i, ARRAY[i % 97, i % 1013], repeat(md5(i::text), 4) FROM
  generate_series(1, 20000) i;
CREATE TABLE wide (id int, payload text);
ALTER TABLE wide ALTER payload SET STORAGE plain;
INSERT INTO wide SELECT i, repeat(md5(i::text), 20 + i % 30) FROM generate_series(1, 26500) i;
CREATE TABLE shape (id int, location point, label text);
CREATE INDEX ON shape USING spgist (location);
CREATE INDEX ON shape USING hash (label);
CREATE INDEX ON shape USING brin (id) WITH (pages_per_range = 2);
VACUUM FREEZE;
"""
ROUND_SQL = """
INSERT INTO queue (payload) SELECT repeat(md5(i::text), 6) FROM generate_series(1, 900) i;
UPDATE document SET tags = ARRAY[{index}, id % 511] WHERE id % 101 = {index} % 101;
VACUUM queue;
SELECT count(*) FROM (SELECT FROM document WHERE id % 211 = {index} % 211 FOR SHARE) locked_rows;
DELETE FROM queue WHERE id > (SELECT max(id) FROM queue) - 850;
VACUUM queue, document, pgbench_branches, pgbench_tellers;
CREATE TABLE scratch_{index} AS SELECT i, md5(i::text) FROM generate_series(1, 1500) i;
CREATE INDEX ON scratch_{index} (i);
VACUUM scratch_{index};
DELETE FROM scratch_{index} WHERE i > {index} % 4 * 400;
VACUUM scratch_{index};
INSERT INTO scratch_{index} SELECT i, md5(i::text) FROM generate_series(1, 700) i;
DROP TABLE IF EXISTS scratch_{dropped_index};
BEGIN; CREATE TABLE aborted AS SELECT generate_series(1, 600) i; ROLLBACK;
INSERT INTO wide SELECT 100000 + i, repeat(md5(i::text), 20 + i % 30) FROM generate_series(1,
  {wide_row_count}) i;
UPDATE wide SET payload = repeat(md5('{index}'), 10 + id % 35) WHERE id % 307 = {index} % 307;
DELETE FROM wide WHERE ctid >= '({wide_block_count},0)';
VACUUM wide;
INSERT INTO shape SELECT {index} * 1000 + i, point(random(), random()), md5(random()::text) FROM
  generate_series(1, 400) i;
DELETE FROM shape WHERE id % 7 = {index} % 7;
VACUUM pgbench_accounts, pgbench_history, shape;
"""


def generate_wal(output_directory: Path, round_count: int) -> int:
    """Returns the first LSN after the backup's segment."""
    primary, host, generator = (
        output_directory / "primary",
        ["-h", output_directory],
        random.Random(7701),
    )

    def run_sql(sql: str, database: str = "workload") -> str:
        return run_postgres_tool(
            "psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *host, database, input=sql
        ).strip()

    run_postgres_tool("initdb", "-N", "-D", primary)
    with open(primary / "postgresql.conf", "a") as config_file:
        config_file.write(
            f"listen_addresses=''\nunix_socket_directories='{output_directory}'\nfsync=off\n"
            "autovacuum=off\nwal_keep_size=4GB\nmax_wal_size=4GB\ncheckpoint_timeout=1d\n"
        )
    run_postgres_tool(
        "pg_ctl", "-D", primary, "-l", output_directory / "primary.log", "-w", "start"
    )
    try:
        run_sql("CREATE DATABASE workload", "postgres")
        # The standby cannot create functions. It finds the library through dynamic_library_path.
        run_sql(
            """
            CREATE FUNCTION read_keys(bytea) RETURNS bytea AS 'pg_relation_size' LANGUAGE internal
            STRICT;
            UPDATE pg_proc SET probin = 'page_reader', prosrc = proname,
              prolang = (SELECT oid FROM pg_language WHERE lanname = 'c') WHERE proname =
              'read_keys';
            CREATE DATABASE copy_0;""",
            "postgres",
        )
        run_sql("CREATE TABLE item (id int, payload text)", "copy_0")
        run_postgres_tool("pgbench", "-i", "-s", 1, "-F", 95, *host, "workload")
        run_sql(SCHEMA_SQL)
        run_postgres_tool(
            "pg_basebackup", *host, "-D", output_directory / "base", "-c", "fast", "-N"
        )
        run_sql("SELECT pg_logical_emit_message(false, 'start', '')")
        start_lsn, copy_index = parse_lsn(run_sql("SELECT pg_current_wal_insert_lsn()")), 0
        for index in range(round_count):
            run_postgres_tool(
                "pgbench",
                "-n",
                "-c",
                2,
                "-t",
                500,
                f"--random-seed={index + 7701}",
                *host,
                "workload",
            )
            run_sql(
                ROUND_SQL.format(
                    index=index + 3,
                    dropped_index=index,
                    wide_row_count=generator.randint(500, 2500),
                    wide_block_count=generator.randint(3980, 4200),
                )
            )
            run_sql(
                f"INSERT INTO item SELECT i, repeat(md5(i::text), 8) FROM generate_series(1, 300) "
                f"i;"
                f"DELETE FROM item WHERE id % 5 = {index % 5} OR ctid > "
                f"'({generator.randint(3, 30)},0)'; VACUUM item;"
                f"INSERT INTO item SELECT i, repeat(md5(i::text), 9) FROM generate_series(1, 100) "
                f"i;",
                f"copy_{copy_index}",
            )
            if index % 6 == 5:
                copy_index += 1
                run_sql(
                    f"CREATE DATABASE copy_{copy_index} TEMPLATE copy_{copy_index - 1} OID "
                    f"{900000 + copy_index % 3} "
                    f"STRATEGY {'wal_log' if copy_index % 5 == 0 else 'file_copy'};\n"
                    f'DROP DATABASE IF EXISTS "copy_{copy_index - 2}"',
                    "postgres",
                )
            if index % 20 == 19:
                run_sql("TRUNCATE pgbench_history; VACUUM FULL queue")
    finally:
        run_postgres_tool("pg_ctl", "-D", primary, "-w", "stop")
    (primary / "pg_wal").rename(output_directory / "wal")
    shutil.rmtree(primary)
    return start_lsn


def list_chunks(
    output_directory: Path, start_lsn: int
) -> Iterator[tuple[int, set[Key], set[Key], bool]]:
    """Yields the end LSN, the referenced keys, the relations, and whether a database was created or
    dropped.
    """
    bin_directory = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    command = [
        f"{bin_directory}/pg_waldump",
        "-p",
        f"{output_directory}/wal",
        "-s",
        format_lsn(start_lsn),
    ]
    previous_lsn, changes_database, needs_cut = start_lsn, False, False
    keys: set[Key] = set()
    relations: set[Key] = set()
    yield start_lsn, set(), set(), True
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        assert process.stdout
        for line in process.stdout:
            offset = line.index("lsn: ") + 5
            lsn = parse_lsn(line[offset : line.index(",", offset)])
            is_barrier = (
                line.startswith(("rmgr: Database", "rmgr: Storage"))
                and "CREATE base" not in line
                or "; rels:" in line
            )
            # After a page header, the start of a record differs from the end of its predecessor.
            if (
                (lsn - previous_lsn >= CHUNK_BYTES or needs_cut or is_barrier)
                and lsn % 8192 > 40
                and lsn > previous_lsn
            ):
                yield lsn, keys, relations, changes_database
                previous_lsn, keys, relations, changes_database, needs_cut = (
                    lsn,
                    set(),
                    set(),
                    False,
                    False,
                )
            needs_cut |= is_barrier
            changes_database |= line.startswith("rmgr: Database")
            for database, relation, fork, block in BLOCK_REFERENCE_PATTERN.findall(line):
                keys.add((int(database), int(relation), FORK_NUMBERS[fork or "main"], int(block)))
                relations.add((int(database), int(relation)))
            if "base/" in line:
                relations |= {
                    (int(database), int(relation))
                    for database, relation in FILE_PATTERN.findall(line)
                }


class Standby:
    """A stock standby whose pg_wal ends exactly at the LSN of the last call of replay_to."""

    def __init__(self, work_directory: Path, start_lsn: int) -> None:
        self.wal_directory, self.directory = (
            work_directory / "workload/wal",
            work_directory / "workload/standby",
        )
        subprocess.run(["cp", "-a", f"{work_directory}/workload/base", self.directory], check=True)
        (self.directory / "standby.signal").touch()
        (self.directory / "postgresql.auto.conf").write_text(
            f"unix_socket_directories='{self.directory}'\ndynamic_library_path='{work_directory}/bin'\n"
            "shared_buffers=256MB\nwal_retrieve_retry_interval=1ms\nrecovery_prefetch=off\nlog_min_messages=fatal\n"
        )
        self.lsn = start_lsn - start_lsn % SEGMENT_SIZE
        (self.directory / "pg_wal" / get_segment_name(self.lsn)).unlink(missing_ok=True)
        run_postgres_tool(
            "pg_ctl", "-D", self.directory, "-l", self.directory / "server.log", "-w", "start"
        )
        connection = psycopg2.connect(host=str(self.directory), user="postgres", dbname="postgres")
        connection.autocommit = True
        self.cursor = connection.cursor()

    def replay_to(self, lsn: int) -> None:
        while self.lsn < lsn:
            end_lsn = min(lsn, self.lsn - self.lsn % SEGMENT_SIZE + SEGMENT_SIZE)
            path = self.directory / "pg_wal" / get_segment_name(self.lsn)
            if self.lsn % SEGMENT_SIZE == 0:
                with open(self.directory / "new_segment", "wb") as file:
                    file.truncate(SEGMENT_SIZE)
                shutil.chown(file.name, "postgres")
                os.rename(file.name, path)
            with open(path, "r+b") as file:
                os.pwrite(
                    file.fileno(),
                    read_wal(self.wal_directory, self.lsn, end_lsn),
                    self.lsn % SEGMENT_SIZE,
                )
            self.lsn = end_lsn
        deadline = time.monotonic() + 60
        while True:
            self.cursor.execute("SELECT pg_last_wal_replay_lsn()")
            if (replayed_lsn := parse_lsn(self.cursor.fetchall()[0][0])) == lsn:
                return
            if replayed_lsn > lsn or time.monotonic() > deadline:
                raise RuntimeError(
                    f"standby is at {format_lsn(replayed_lsn)}, expected {format_lsn(lsn)}"
                )
            time.sleep(0.0003)

    def read_keys(self, keys: Iterable[Key]) -> dict[Key, int]:
        keys = sorted(keys)
        self.cursor.execute(
            "SELECT read_keys(%s)", (b"".join(struct.pack("<4I", *key) for key in keys),)
        )
        return dict(
            zip(keys, struct.unpack(f"<{len(keys)}q", self.cursor.fetchall()[0][0]), strict=False)
        )

    def list_relations(self) -> set[Key]:
        directories = [(0, self.directory / "global")] + [
            (int(p.name), p) for p in (self.directory / "base").iterdir()
        ]
        return {
            (database, int(name))
            for database, path in directories
            for name in os.listdir(path)
            if name.isdigit()
        }

    def close(self) -> None:
        run_postgres_tool("pg_ctl", "-D", self.directory, "-m", "immediate", "-w", "stop")
        shutil.rmtree(self.directory)


def build_oracle(work_directory: Path, start_lsn: int) -> JsonObject:
    standby, end_lsns, chunk_keys = Standby(work_directory, start_lsn), [], []
    versions: dict[Key, tuple[array.array[int], array.array[int]]] = {}
    known_relations: set[Key] = set()

    def get_value(key: Key) -> int:
        return versions[key][1][-1] if key in versions else -(key[3] == SIZE_BLOCK)

    def read_changes(keys: set[Key], relations: set[Key], reads_all_blocks: bool) -> dict[Key, int]:
        values, keys = (
            standby.read_keys(
                (*relation, fork, SIZE_BLOCK) for relation in relations for fork in range(4)
            ),
            set(keys),
        )
        for key, size in values.items():
            low, high = sorted((size, get_value(key)))
            keys.update(
                (*key[:3], block)
                for block in range(0 if reads_all_blocks or key[2] else max(low, 0), high)
            )
        return {
            key: value
            for key, value in (values | standby.read_keys(keys)).items()
            if value != get_value(key)
        }

    try:
        for index, (lsn, keys, relations, changes_database) in enumerate(
            list_chunks(work_directory / "workload", start_lsn)
        ):
            standby.replay_to(lsn)
            known_relations |= standby.list_relations() if changes_database else relations
            changes = read_changes(
                keys, known_relations if changes_database else relations, changes_database
            )
            for key, value in changes.items():
                indexes, values = versions.setdefault(key, (array.array("i"), array.array("q")))
                indexes.append(index)
                values.append(value)
            end_lsns.append(lsn)
            chunk_keys.append(array.array("I", [number for key in changes for number in key]))
            if index % FULL_SCAN_INTERVAL_CHUNKS == 0 and (
                missed := read_changes(set(), known_relations | standby.list_relations(), True)
            ):
                raise RuntimeError(
                    f"the oracle lacks changes at index={index}: {list(missed)[:10]}"
                )
    finally:
        standby.close()
    # The oracle's own connection sets hint bits in pg_proc of the database postgres, which the WAL
    # does not change.
    content = (work_directory / "workload/base/base/5/1255").read_bytes()
    for block in range(len(content) // PAGE_SIZE):
        versions[5, 1255, 0, block][1][0] = hash_masked_page(
            content[block * PAGE_SIZE :][:PAGE_SIZE], 0
        )
    return {"end_lsns": end_lsns, "chunk_keys": chunk_keys, "versions": versions}


def main() -> None:
    work_directory, round_count = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    output_directory = work_directory / "workload"
    if not (output_directory / "start_lsn").exists():
        output_directory.mkdir(parents=True)
        shutil.chown(output_directory, "postgres")
        (output_directory / "start_lsn").write_text(
            str(generate_wal(output_directory, round_count))
        )
    oracle = build_oracle(work_directory, int((output_directory / "start_lsn").read_text()))
    (output_directory / "oracle.pickle").write_bytes(pickle.dumps(oracle))
    print(
        f"{len(oracle['end_lsns'])} chunks, "
        f"{(oracle['end_lsns'][-1] - oracle['end_lsns'][0]) / 1e6:.0f} MB of WAL, "
        f"{len(oracle['versions'])} keys"
    )


if __name__ == "__main__":
    main()
