"""Runs each fuzzer: for PAGESTORE_FUZZ_SECONDS if that is set, or else for a fixed input count."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

TESTS_DIRECTORY = Path(__file__).parent.parent
BUILD_DIRECTORY = Path(os.environ.get("PAGESTORE_BUILD_DIRECTORY", "build")).resolve()
FUZZ_DIRECTORY = BUILD_DIRECTORY / "fuzz"
FUZZ_SECONDS = os.environ.get("PAGESTORE_FUZZ_SECONDS")

# The input count of a short run, and the largest input size.
FUZZERS = {
    "wal_fuzz": (20_000, 20_000),
    "redo_fuzz": (150_000, 20_000),
    "map_page_fuzz": (10_000, 256),
    "message_fuzz": (500_000, 512),
    "piece_fuzz": (200_000, 512),
}
SEEDED_FUZZERS = {"wal_fuzz", "redo_fuzz"}
INDEX_WORKLOADS = ["brin", "btree", "generic", "gin", "gist", "hash", "sequence", "spgist"]
RESOURCE_MANAGERS = {
    "BRIN",
    "Btree",
    "Generic",
    "Gin",
    "Gist",
    "Hash",
    "Heap",
    "Heap2",
    "SPGist",
    "Sequence",
    "XLOG",
}
POSTGRES_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


def run_postgres_program(name, *arguments):
    user = "postgres" if os.geteuid() == 0 else None  # The server refuses to run as root.
    subprocess.run([POSTGRES_BIN_DIRECTORY / name, *arguments], user=user, cwd="/", check=True)


def write_seed_wal(directory):
    """Runs the seed workloads on a new server, and returns the paths of their WAL segments."""
    data_directory = directory / "data"
    if os.geteuid() == 0:
        shutil.chown(directory, "postgres")
    run_postgres_program(
        "initdb", "--no-sync", "--auth=trust", "--username=postgres", data_directory
    )
    options = f"-h '' -k {directory} -c fsync=off -c autovacuum=off -c wal_keep_size=1GB"
    run_postgres_program(
        "pg_ctl", "start", "-D", data_directory, "-l", directory / "log", "-o", options
    )
    try:
        scripts = [TESTS_DIRECTORY / f"oracle/workloads/{name}.sql" for name in INDEX_WORKLOADS]
        scripts.append(TESTS_DIRECTORY / "fuzz/seed_workload.sql")
        subprocess.run(
            [POSTGRES_BIN_DIRECTORY / "psql", "-Xq", "-h", directory, "-U", "postgres"]
            + ["--set=ON_ERROR_STOP=1", "--command=SELECT pg_switch_wal()"]
            + [f"--file={script}" for script in scripts],
            check=True,
        )
    finally:
        run_postgres_program("pg_ctl", "stop", "-D", data_directory)
    # The first segment is that of initdb, which does not log all of its changes.
    return sorted(data_directory.glob("pg_wal/0*"))[1:]


@pytest.fixture(scope="module")
def seed_directory():
    with tempfile.TemporaryDirectory() as directory:
        seeds = Path(directory) / "seeds"
        segments = write_seed_wal(Path(directory))
        subprocess.run(
            [BUILD_DIRECTORY / "make_fuzz_seeds", "--output", seeds, *segments], check=True
        )
        yield seeds


@pytest.mark.parametrize("fuzzer_name", FUZZERS)
def test_fuzzer_finds_no_failure(fuzzer_name, request, tmp_path):
    input_count, max_input_size = FUZZERS[fuzzer_name]
    artifact_directory = FUZZ_DIRECTORY / "artifacts"
    corpus_directory = FUZZ_DIRECTORY / "corpus" / fuzzer_name if FUZZ_SECONDS else tmp_path
    for directory in (artifact_directory, corpus_directory):
        directory.mkdir(parents=True, exist_ok=True)
    command = [
        FUZZ_DIRECTORY / fuzzer_name,
        *(
            [f"-max_total_time={FUZZ_SECONDS}"]
            if FUZZ_SECONDS
            else [f"-runs={input_count}", "-seed=1"]
        ),
        f"-max_len={max_input_size}",
        "-timeout=60",
        f"-artifact_prefix={artifact_directory}/{fuzzer_name}-",
        corpus_directory,
    ]
    if fuzzer_name in SEEDED_FUZZERS:
        seed_directory = request.getfixturevalue("seed_directory") / fuzzer_name
        seeded_managers = {path.name.split("-")[0] for path in seed_directory.iterdir()}
        assert seeded_managers >= RESOURCE_MANAGERS
        command.append(seed_directory)

    result = subprocess.run(command, stderr=subprocess.PIPE, text=True, errors="replace")

    summary = re.search(r"^#\d+\s+DONE.*", result.stderr, re.MULTILINE)
    assert result.returncode == 0 and summary, result.stderr[-8000:]
    print(fuzzer_name, summary[0])
