"""A Python client whose credential files are removed after its first call."""

import shutil
import subprocess
import sys

from pagestore import Client, Credentials, PagestoreError

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise

FORK_SCRIPT = """
import os, shutil, sys
from pagestore import Client, Credentials

database = Client(sys.argv[2:], Credentials.load_directory(sys.argv[1])).open_database("db")
shutil.rmtree(sys.argv[1])
if os.fork() == 0:
    database.get_commit_lsn()
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_client_keeps_its_credentials_after_close(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    directory = shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials")
    client = Client(cluster.list_seed_addresses(), Credentials.load_directory(directory))
    with client:
        client.open_database("db")
    shutil.rmtree(directory)
    with client:
        try:
            client.open_database("db")
        except PagestoreError as error:
            assert str(directory) in str(error)
            check_promise(False, str(error))


def test_client_keeps_its_credentials_after_fork(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    directory = shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials")
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY / "clients/python"))
    arguments = [directory, *cluster.list_seed_addresses()]
    subprocess.run([sys.executable, "-c", FORK_SCRIPT, *arguments], check=True, timeout=60)
