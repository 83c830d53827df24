"""The library within a Python process: signals, fork, threads, close and exit."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pagestore import Client, Credentials, ErrorCode, PagestoreError, cut_wal_chunks
from pagestore.messages import WalChunk

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.wal_generator import WalGenerator, make_key

PROLOGUE = """
import os, signal, sys, threading
from pagestore import *
from tests.support.wal_generator import WalGenerator, make_key

signal.signal(signal.SIGINT, signal.default_int_handler)
client = Client(sys.argv[1], Credentials.load_directory(sys.argv[2]), float("inf"))
database, generator, key = client.open_database("db"), WalGenerator(), make_key(0)
writer = database.open_writer()
lsn = writer.append(generator.make_chunk(block_count=1))
"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1")
    return cluster


def run_script(cluster, script):
    """Returns the words of its output."""
    arguments = ",".join(cluster.list_seed_addresses()), cluster.directory / "credentials"
    return subprocess.check_output(
        [sys.executable, "-u", "-c", PROLOGUE + script, *arguments],
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | {"PYTHONPATH": "clients/python"},
        stderr=subprocess.STDOUT,
        text=True,
        timeout=120,
    ).split()


def test_interrupt_ends_a_call_without_deadline(cluster):
    process_ids = [node.pid for node in cluster.list_nodes("log-server")]
    script = f"""
def append_forever():
    while True:
        writer.append(generator.make_chunk(block_count=1))

for process_id in {process_ids}:
    os.kill(process_id, signal.SIGSTOP)
for call in (append_forever, database.get_commit_lsn):
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        call()
    except KeyboardInterrupt:
        print("interrupted")
for process_id in {process_ids}:
    os.kill(process_id, signal.SIGCONT)
try:
    append_forever()
except PagestoreError as error:
    print(error.code.name)
print(database.open_writer().initial_cursor.end_lsn >= lsn)
"""
    assert run_script(cluster, script) == ["interrupted", "interrupted", "TIMEOUT", "True"]


def test_forked_child_reads_but_cannot_use_the_writer(cluster):
    script = """
if os.fork() == 0:
    print(database.get_page(key, lsn).content == generator.pages[key])
    try:
        writer.append(generator.make_chunk())
    except PagestoreError as error:
        print(error.code.name)
    del writer
    sys.exit()
print(os.wait()[1])
print(writer.append(generator.make_chunk()) == generator.end_lsn)
"""
    assert run_script(cluster, script) == ["True", "INVALID_ARGUMENT", "0", "True"]


def test_process_exits_during_the_calls_of_daemon_threads(cluster):
    script = """
def read_forever():
    while True:
        database.get_pages([key] * 100, lsn)
        has_read.set()

has_read = threading.Event()
for _ in range(4):
    threading.Thread(target=read_forever, daemon=True).start()
has_read.wait()
"""
    assert run_script(cluster, script) == []


def test_threads_share_a_client(cluster, create_client):
    database, generator = create_client(cluster).open_database("db"), WalGenerator()
    lsn = database.open_writer().append(generator.make_chunk(64, block_count=64))
    keys = list(generator.pages) * 20
    with ThreadPoolExecutor(8) as executor:
        pages = list(executor.map(lambda key: database.get_page(key, lsn).content, keys))
    assert pages == [generator.pages[key] for key in keys] != []


def test_close_frees_the_descriptors_and_ends_the_writer(cluster):
    script = """
client.close()
descriptor_count = len(os.listdir("/proc/self/fd"))
for _ in range(20):
    assert database.get_page(key, lsn).is_present
    client.close()
print(len(os.listdir("/proc/self/fd")) - descriptor_count)
try:
    writer.append(generator.make_chunk())
except PagestoreError as error:
    print(error.code.name)
print(database.get_commit_lsn() == lsn)
"""
    assert run_script(cluster, script) == ["0", "UNAVAILABLE", "True"]


def test_closed_database_does_not_become_its_successor_of_the_same_name(cluster, create_client):
    client = create_client(cluster)
    database = client.open_database("db")
    client.close()
    cluster.run("database", "delete", "db")
    cluster.run("database", "create", "db", "--shards=1")
    with pytest.raises(PagestoreError) as caught:
        database.get_commit_lsn()
    assert caught.value.code == ErrorCode.NOT_FOUND


def test_calls_leave_the_settings_of_the_thread(cluster, create_client):
    def read_settings():
        lines = Path("/proc/thread-self/status").read_text().splitlines()
        dispositions = [line for line in lines if line.startswith("SigIgn")]
        timer_slack = Path("/proc/self/timerslack_ns").read_text()
        return dispositions, signal.pthread_sigmask(signal.SIG_BLOCK, []), timer_slack

    expected_settings = read_settings()
    assert create_client(cluster).open_database("db").get_commit_lsn() == 0
    assert read_settings() == expected_settings


def test_arguments_are_not_truncated(cluster, create_client):
    client = create_client(cluster)
    with pytest.raises(PagestoreError, match="NUL"):
        client.open_database("db\0other")
    database = client.open_database("db")
    for lsn in (-1, 1 << 64):
        with pytest.raises(ValueError, match="lsn="):
            database.get_page(make_key(0), lsn)
    assert database.get_pages([], 0) == database.get_block_counts([], 0) == []
    with pytest.raises(PagestoreError, match="segment_size=0"):
        list(cut_wal_chunks(bytes(100), 1 << 24, 0))


def test_invalid_argument_of_append_leaves_the_writer_usable(cluster, create_client):
    writer, generator = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    with pytest.raises(ValueError, match="start_lsn=-1"):
        writer.append(WalChunk(-1, b""))
    with pytest.raises(TypeError):
        writer.append(WalChunk(1 << 24, 100))  # bytes(100) would be zeros.
    with pytest.raises(TypeError):
        list(cut_wal_chunks(100, 1 << 24))
    assert writer.append(generator.make_chunk()) == generator.end_lsn


def test_credential_paths_do_not_follow_the_working_directory(cluster, monkeypatch, tmp_path):
    monkeypatch.chdir(cluster.directory / "credentials")
    client = Client(cluster.list_seed_addresses(), Credentials.load_files("ca.crt", "token"))
    monkeypatch.chdir(tmp_path)
    for _ in range(2):
        with client:
            assert client.open_database("db").get_commit_lsn() == 0


def test_each_new_connection_reads_the_token_file(cluster, tmp_path):
    directory, token_file = cluster.directory / "credentials", tmp_path / "token"
    token = (directory / "token").read_text().strip()
    token_file.write_text(token[:-20] + "A" * 20)
    credentials = Credentials.load_files(directory / "ca.crt", token_file)
    with Client(cluster.list_seed_addresses(), credentials) as client:
        with pytest.raises(PagestoreError) as caught:
            client.open_database("db")
        assert caught.value.code == ErrorCode.UNAUTHENTICATED
        token_file.write_text(token)
        assert client.open_database("db").get_commit_lsn() == 0
