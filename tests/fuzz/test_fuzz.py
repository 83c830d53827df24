"""Runs each fuzzer: for PAGESTORE_FUZZ_SECONDS if that is set, or else for a fixed input count."""

import os
import re
import struct
import subprocess
from pathlib import Path

import pytest

from tests.support.postgres import PostgresServer, choose_wal_compression, create_scratch_directory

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
    "http_fuzz": (10_000, 1024),
    "replication_fuzz": (10_000, 1024),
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


def make_message(message_type, body):
    """Returns a message of PostgreSQL's protocol."""
    return message_type + struct.pack(">I", 4 + len(body)) + body


TLS_REQUEST = make_message(b"", struct.pack(">I", 80877103))
STARTUP = make_message(b"", b"\0\3\0\2replication\0true\0_pq_.a\0b\0\0")
COMMANDS = [
    b"IDENTIFY_SYSTEM",
    b"SHOW wal_segment_size",
    b"SHOW data_directory_mode",
    b"TIMELINE_HISTORY 1",
    b"START_REPLICATION PHYSICAL 0/1000000 TIMELINE 1",
]
STREAM_END = make_message(b"d", b"r" + bytes(32) + b"\1") + make_message(b"c", b"")
CONNECTION_SEEDS = {
    "http_fuzz": [
        "GET /v1/a%2Fb?é=1&c+d=%C3&é=2 HTTP/1.1\r\n\r\n".encode(),
        b"POST /a?b=c HTTP/1.1\r\nAuthorization: Bearer a\r\nContent-Length: 2\r\n\r\n{}",
        b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nA: b\r\n\r\n",
    ],
    "replication_fuzz": [
        *(b"\0" + STARTUP + make_message(b"Q", text + b"\0") + STREAM_END for text in COMMANDS),
        b"\1"
        + TLS_REQUEST
        + STARTUP
        + make_message(b"p", b"SCRAM-SHA-256\0\0\0\0\0n,,n=,r=a")
        + make_message(b"p", b"c=biws,r=a,p=AAAA"),
    ],
}


@pytest.fixture(scope="module")
def seed_directory():
    scripts = [TESTS_DIRECTORY / f"oracle/workloads/{name}.sql" for name in INDEX_WORKLOADS]
    scripts.append(TESTS_DIRECTORY / "fuzz/seed_workload.sql")
    with create_scratch_directory() as directory:
        with PostgresServer.initialize(directory / "data", {}) as server:
            server.start()
            server.run_sql("SELECT pg_switch_wal()")
            for script in scripts:
                text = script.read_text()
                for method in ("lz4", "zstd"):
                    text = text.replace(method, choose_wal_compression(method))
                server.run_sql(text)
            server.stop()
        # The first segment is that of initdb, which does not log all of its changes.
        segments = sorted(server.wal_directory.glob("0*"))[1:]
        generator = BUILD_DIRECTORY / "make_fuzz_seeds"
        subprocess.run([generator, "--output", directory / "seeds", *segments], check=True)
        yield directory / "seeds"


@pytest.mark.parametrize("fuzzer_name", FUZZERS)
def test_fuzzer_finds_no_failure(fuzzer_name, request, tmp_path):
    input_count, max_input_size = FUZZERS[fuzzer_name]
    artifact_directory = FUZZ_DIRECTORY / "artifacts"
    corpus_directory = FUZZ_DIRECTORY / "corpus" / fuzzer_name if FUZZ_SECONDS else tmp_path
    for directory in (artifact_directory, corpus_directory):
        directory.mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(CONNECTION_SEEDS.get(fuzzer_name, [])):
        (corpus_directory / f"seed-{index}").write_bytes(seed)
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


@pytest.mark.parametrize(
    "input_path", sorted(TESTS_DIRECTORY.glob("fuzz/inputs/*/*")), ids=lambda path: path.stem
)
def test_formerly_failing_input_passes(input_path):
    command = [FUZZ_DIRECTORY / input_path.parent.name, input_path]
    result = subprocess.run(command, stderr=subprocess.PIPE, text=True, errors="replace")
    assert result.returncode == 0 and f"Executed {input_path}" in result.stderr, result.stderr
