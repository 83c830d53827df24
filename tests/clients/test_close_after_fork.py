"""A forked child that never uses the library has no effect on its parent's writer."""

import subprocess
import sys

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import wait_for_promise

SCRIPT = """
import os, sys
from pagestore import Client, Credentials

with Client(sys.argv[2:], Credentials.load_directory(sys.argv[1])) as client:
    writer = client.open_database("db").open_writer()
    if os.fork() == 0:
        sys.stdin.read()
        os._exit(0)
    if os.environ["PARENT_EXITS"] == "True":
        print("closed", flush=True)
        os._exit(0)
print("closed", flush=True)
os.wait()
"""


@pytest.mark.parametrize("parent_exits", [False, True])
def test_closed_writer_is_not_live_while_a_forked_child_exists(
    start_cluster, monkeypatch, parent_exits
):
    monkeypatch.setenv("PARENT_EXITS", str(parent_exits))
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY / "clients/python"))
    arguments = [cluster.directory / "credentials", *cluster.list_seed_addresses()]
    with subprocess.Popen(
        [sys.executable, "-c", SCRIPT, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout.readline() == b"closed\n"
        wait_for_promise(
            lambda: cluster.run("database", "delete", "db", check=False).returncode == 0,
            "the deletion finds no live writer",
            15,
        )
