"""The owner of a backup must not make its import store a file that only the operator can read."""

import os
import shutil
from pathlib import Path

import pytest

from tests.oracle.sources import read_failure
from tests.support import postgres
from tests.support.cluster import wait_until

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")


def has_open_socket(process):
    """Ignores the inherited standard descriptors, and those that are closed during the listing."""
    paths = Path(f"/proc/{process.pid}/fd").iterdir()
    return any(int(path.name) > 2 and path.is_socket() for path in paths)


def test_relation_file_that_becomes_a_link_during_the_import_is_refused(sources):
    cluster = sources.cluster
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    path = backup_directory / "base/5/1259"
    other_path = shutil.copy(path, sources.make_path())
    controllers = [node.name for node in cluster.list_nodes("controller")]
    cluster.pause_node(*controllers)
    options = ["--shards=1", *postgres.get_import_options(backup_directory)]
    command = cluster.start_command("database", "create", "shop", *options)
    # The command checks the backup before it connects.
    wait_until(lambda: has_open_socket(command), "the command has checked the backup")
    path.unlink()
    path.symlink_to(other_path)
    cluster.resume_node(*controllers)
    assert "outside the backup" in read_failure(command)


@requires_root
def test_link_to_the_tablespace_of_another_user_is_refused(sources):
    primary = sources.start_primary()
    location, copy = sources.create_directory(), sources.make_path()
    primary.run_sql(f"CREATE TABLESPACE space LOCATION '{location}'")
    primary.run_sql("CREATE TABLE secret TABLESPACE space AS SELECT 1")
    backup_directory = sources.take_backup(primary, f"--tablespace-mapping={location}={copy}")
    for path in copy.rglob("*"):
        shutil.chown(path, "nobody")
    options = ["--shards=1", f"--from-base-backup={backup_directory}"]
    assert "one owner" in sources.read_refusal("database create", *options)
    postgres.grant_to_server_user(copy)
    sources.run_command("database create", *options)


@requires_root
def test_link_to_the_archive_of_another_user_is_refused(sources):
    backup_directory = sources.take_backup(sources.start_primary(), "--format=tar")
    other_path = (backup_directory / "base.tar").rename(sources.make_path())
    (backup_directory / "base.tar").symlink_to(other_path)
    shutil.chown(other_path, "nobody")
    options = ["--shards=1", f"--from-base-backup={backup_directory}"]
    assert "one owner" in sources.read_refusal("database create", *options)
    postgres.grant_to_server_user(other_path)
    sources.run_command("database create", *options)
