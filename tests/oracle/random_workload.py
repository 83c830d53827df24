"""Seeded random server configurations and SQL scripts. The sessions' interleaving is not seeded."""

import os
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from tests.support import postgres
from tests.support.postgres import PostgresServer, Settings

TABLE_COUNT = 4
MAX_ROW_ID = 6000
LOCK_STRENGTHS = ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]
INDEX_DEFINITIONS = [
    "btree (id)",
    "btree (category)",
    "btree (label, id) INCLUDE (category)",
    "btree (category, label) WITH (fillfactor = 30)",
    "hash (category)",
    "hash (label) WITH (fillfactor = 20)",
    "gin (tags) WITH (gin_pending_list_limit = 64)",
    "gin (tags) WITH (fastupdate = off)",
    "gist (location)",
    "gist (location, int4range(id, id + category)) WITH (buffering = on, fillfactor = 20)",
    "spgist (location)",
    "spgist (label)",
    "brin (id, label) WITH (pages_per_range = 1)",
    "brin (category int4_minmax_multi_ops) WITH (pages_per_range = 4)",
    "bloom (id, label)",
]
SETUP_SCRIPT = """
CREATE EXTENSION bloom;
CREATE EXTENSION pg_visibility;
CREATE TABLESPACE extra LOCATION '';
CREATE TABLE history (id int PRIMARY KEY, version int DEFAULT 0);
CREATE SEQUENCE counter CACHE 1;
CREATE DATABASE copy_0 TEMPLATE template0 STRATEGY FILE_COPY;
"""


def list_seeds(default_range: str) -> range:
    """PAGESTORE_ORACLE_SEEDS is one seed, or an inclusive range such as 1-200."""
    first, _, last = os.environ.get("PAGESTORE_ORACLE_SEEDS", default_range).partition("-")
    return range(int(first), int(last or first) + 1)


def choose_image_settings(generator: random.Random) -> Settings:
    """Returns the settings that decide which records have images."""
    return {
        "full_page_writes": generator.choice(["off", "on", "on"]),
        "wal_log_hints": generator.choice(["off", "on"]),
    }


def choose_settings(generator: random.Random) -> Settings:
    choices: dict[str, list[str]] = {
        "autovacuum": ["off", "on"],
        "shared_buffers": ["2MB", "64MB"],
        "wal_compression": ["off", "pglz", "lz4", "zstd"],
        "wal_level": ["replica", "replica", "logical"],
    }
    settings = {name: generator.choice(values) for name, values in choices.items()}
    return {
        **settings,
        **choose_image_settings(generator),
        "autovacuum_naptime": "1s",
        "deadlock_timeout": "50ms",
    }


def choose_initdb_options(generator: random.Random) -> list[str]:
    checksum_options = ["--data-checksums"] if generator.random() < 0.4 else []
    return [f"--wal-segsize={generator.choice([1, 4, 16, 64])}", *checksum_options]


class ScriptGenerator:
    """Statements may fail, for example when another session has dropped their table."""

    def __init__(self, seed: str) -> None:
        self._random = random.Random(seed)

    def make_setup_script(self) -> str:
        tables = [self._make_creation(f"table_{index}") for index in range(TABLE_COUNT)]
        return SETUP_SCRIPT + ";\n".join(tables)

    def make_session_script(self, step_count: int, has_row_histories: bool) -> str:
        weights: dict[Callable[[str], str], int] = {
            self._make_dml: 50,
            self._make_transaction: 14,
            self._make_row_history: 10 if has_row_histories else 0,
            self._make_maintenance: 20,
            self._make_index_change: 6,
            self._make_table_change: 5,
            self._make_database_change: 1,
        }
        makers = self._random.choices(list(weights), list(weights.values()), k=step_count)
        steps = [make(f"table_{self._random.randrange(TABLE_COUNT)}") for make in makers]
        preamble = [f"SELECT setseed({self._random.random()})", "SET lock_timeout = '2s'"]
        return ";\n".join([*preamble, *steps, ""])

    def _make_predicate(self) -> str:
        start = self._random.randrange(MAX_ROW_ID)
        return self._random.choice(
            [
                f"id = {start}",
                f"id BETWEEN {start} AND {start + self._random.choice([10, 100, 1500])}",
                f"id % {self._random.choice([7, 31, 211])} = {start % 7}",
                f"category = {start % 20}",
                f"tags @> ARRAY[{start % 50}]",
                f"location <@ box '(0,0),({start % 400},{start % 300})'",
            ]
        )

    def _make_body(self) -> str:
        length = self._random.choice([0, 10, 10, 100, 600])
        return f"repeat('b', (random() * {length})::int)"

    def _make_insertion(self, table: str) -> str:
        start = self._random.randrange(MAX_ROW_ID)
        row_count = self._random.choice([1, 20, 300, 1500])
        label = f"repeat(md5((id % 900)::text), {self._random.choice([1, 1, 8])})"
        return (
            f"INSERT INTO {table} SELECT id, id % {self._random.choice([2, 20])}, {label}, "
            "ARRAY[id % 3, id % 50, id], point(random() * 1000, random() * 1000), "
            f"{self._make_body()} FROM generate_series({start}, {start + row_count}) id "
            "ON CONFLICT DO NOTHING"
        )

    def _make_creation(self, table: str) -> str:
        statements = [
            f"CREATE TABLE {table} (id int, category int, label text, tags int[], location point, "
            f"body text) WITH (fillfactor = {self._random.choice([20, 70, 100])})"
        ]
        if self._random.random() < 0.5:
            statements.append(f"ALTER TABLE {table} ADD UNIQUE (id)")
        for index in self._random.sample(range(len(INDEX_DEFINITIONS)), 4):
            definition = INDEX_DEFINITIONS[index]
            statements.append(f"CREATE INDEX {table}_{index} ON {table} USING {definition}")
        return ";\n".join([*statements, self._make_insertion(table)])

    def _make_dml(self, table: str) -> str:
        where = f"WHERE {self._make_predicate()}"
        strength = self._random.choice(LOCK_STRENGTHS)
        toasted_body = "(SELECT string_agg(md5(id || ':' || n), '') FROM generate_series(1, 200) n)"
        start = self._random.randrange(MAX_ROW_ID, 1000 * MAX_ROW_ID)
        return self._random.choice(
            [
                *(self._make_insertion(table) for _ in range(4)),
                f"COPY {table} (id) FROM PROGRAM 'seq {start} {start + 400}'",
                f"UPDATE {table} SET body = {self._make_body()} {where}",
                f"UPDATE {table} SET body = {toasted_body} {where} AND id % 16 = 0",
                f"UPDATE {table} SET category = (category + 1) % 20 {where}",
                f"UPDATE {table} SET label = md5(label), location = location + '(1,1)' {where}",
                f"DELETE FROM {table} {where}",
                f"DELETE FROM {table} WHERE ctid >= '({self._random.randrange(60)},0)'",
                f"SELECT count(*) FROM (SELECT FROM {table} {where} FOR {strength}) locked",
                f"SET enable_seqscan = off; SET enable_bitmapscan = off;"
                f"SELECT count(body) FROM {table} {where}; RESET enable_bitmapscan",
                f"SELECT max(nextval('counter')) FROM generate_series(1, {start % 200})",
            ]
        )

    def _make_transaction(self, table: str) -> str:
        statements = ["BEGIN", "SAVEPOINT latest"]
        for _ in range(self._random.randint(1, 4)):
            statements.append(self._make_dml(table))
            statements.append(
                self._random.choice(["SAVEPOINT latest"] * 3 + ["ROLLBACK TO latest"])
            )
        if self._random.random() < 0.2:
            statements += [f"DROP TABLE {table}", self._make_creation(table)]
        decision = self._random.choice(["COMMIT", "COMMIT", "ROLLBACK"])
        if self._random.random() < 0.7:
            return ";\n".join([*statements, decision])
        name = f"'{self._random.getrandbits(64)}'"
        return ";\n".join(
            [*statements, f"PREPARE TRANSACTION {name}", f"{decision} PREPARED {name}"]
        )

    def _make_row_change(self, first_id: int) -> str:
        where = f"WHERE id >= {first_id + self._random.randrange(4)} AND id < {first_id + 4}"
        return self._random.choice(
            [
                *(f"SELECT FROM history {where} FOR {strength}" for strength in LOCK_STRENGTHS),
                f"UPDATE history SET version = version + 1 {where}",
                f"UPDATE history SET id = id + 4 {where}",
                f"DELETE FROM history {where}",
                f"INSERT INTO history VALUES ({first_id}) ON CONFLICT (id) "
                "DO UPDATE SET version = 0",
            ]
        )

    def _make_row_history(self, _table: str) -> str:
        """Takes a few rows through combo command IDs, multixacts, freezing and hint images."""
        first_id = self._random.randrange(1 << 24) * 16
        statements = [
            "BEGIN",
            f"INSERT INTO history SELECT generate_series({first_id}, {first_id + 3})",
        ]
        for round_index in range(3):
            for _ in range(self._random.randint(1, 3)):
                decision = self._random.choice(["ROLLBACK TO", "RELEASE"])
                statements += ["SAVEPOINT s", self._make_row_change(first_id), f"{decision} s"]
            # The scan sets a hint bit of the new row.
            statements += [f"INSERT INTO history VALUES ({first_id + 8 + round_index})", "COMMIT"]
            statements += self._random.sample(
                ["VACUUM FREEZE history", "CHECKPOINT", "SELECT sum(version) FROM history"], 3
            )
            statements.append("BEGIN")
        return ";\n".join([*statements, "COMMIT"])

    def _make_maintenance(self, table: str) -> str:
        def call_on_indexes(method: str, call: str) -> str:
            return (
                f"SELECT {call} FROM pg_class JOIN pg_am ON pg_am.oid = relam WHERE amname = "
                f"'{method}' AND relname LIKE '{table}%'"
            )

        options = ["FREEZE", "ANALYZE", "INDEX_CLEANUP off", "INDEX_CLEANUP on", "TRUNCATE off"]
        return self._random.choice(
            [
                *[f"VACUUM {table}"] * 3,
                *(f"VACUUM ({option}) {table}" for option in options),
                "VACUUM pg_class, pg_attribute, pg_depend",
                "CHECKPOINT",
                self._random.choice(
                    ["SELECT pg_switch_wal()", f"SELECT pg_truncate_visibility_map('{table}')"]
                ),
                call_on_indexes("gin", "gin_clean_pending_list(pg_class.oid)"),
                call_on_indexes("brin", "brin_summarize_new_values(pg_class.oid)"),
                call_on_indexes("brin", "brin_desummarize_range(pg_class.oid, 1)"),
            ]
        )

    def _make_index_change(self, table: str) -> str:
        index = self._random.randrange(len(INDEX_DEFINITIONS))
        name = f"{table}_{index}"
        mode = self._random.choice(["", "", "CONCURRENTLY"])
        creation = f"CREATE INDEX {mode} IF NOT EXISTS {name} ON {table} USING"
        return self._random.choice(
            [
                f"{creation} {INDEX_DEFINITIONS[index]}",
                f"DROP INDEX {mode} IF EXISTS {name}",
                f"REINDEX TABLE {table}",
            ]
        )

    def _make_table_change(self, table: str) -> str:
        tablespace = self._random.choice(["extra", "pg_default"])
        return self._random.choice(
            [
                f"TRUNCATE {table}",
                f"VACUUM FULL {table}",
                f"ALTER TABLE {table} SET TABLESPACE {tablespace}",
                f"ALTER TABLE {table} SET UNLOGGED; {self._make_dml(table)};"
                f"ALTER TABLE {table} SET LOGGED",
                f"ALTER TABLE {table} REPLICA IDENTITY FULL",
                f"BEGIN; DROP TABLE {table}; {self._make_creation(table)}; COMMIT",
            ]
        )

    def _make_database_change(self, table: str) -> str:
        index = self._random.randint(1, 2)
        strategy = self._random.choice(["FILE_COPY", "FILE_COPY", "WAL_LOG"])
        template = self._random.choice(["copy_0", f"copy_{3 - index}"])
        # A failed \connect ends the script, so it changes only copy_0, which is never dropped.
        return (
            f"DROP DATABASE IF EXISTS copy_{index};\n"
            f"CREATE DATABASE copy_{index} TEMPLATE {template} STRATEGY {strategy} "
            f"OID {900000 + index};\n"
            f"\\connect copy_0\nCREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY);\n"
            f"INSERT INTO {table} SELECT generate_series(1, 3000) ON CONFLICT DO NOTHING;\n"
            f"DELETE FROM {table} WHERE id > {self._random.randrange(3000)}; VACUUM {table};\n"
            "\\connect postgres\nSET lock_timeout = '2s'"
        )


def run_sessions(
    server: PostgresServer,
    seed: str,
    session_count: int,
    step_count: int,
    has_row_histories: bool = True,
) -> None:
    """Runs about step_count steps in all, and raises if a script is malformed."""

    def run_session(index: int) -> str:
        generator = ScriptGenerator(f"{seed}/{index}")
        script = generator.make_session_script(step_count // session_count, has_row_histories)
        arguments = [*server.get_psql_arguments(), "--set=VERBOSITY=sqlstate"]
        return postgres.run_program("psql", *arguments, input_text=script)[1]

    with ThreadPoolExecutor(session_count) as executor:
        errors = "".join(executor.map(run_session, range(session_count)))
    syntax_error, undefined_function, undefined_column = "42601", "42883", "42703"
    for state in (syntax_error, undefined_function, undefined_column):
        if state in errors:
            raise RuntimeError(f"a generated statement failed with SQLSTATE {state}")
