import functools
import subprocess
from contextlib import ExitStack

import pytest

from tests.compute.conftest import start_compute
from tests.oracle.conftest import (
    cluster,
    create_database,
    promote_standby,
    scratch_directory,
    start_server,
)
from tests.support import postgres

__all__ = [
    "cluster",
    "create_database",
    "promote_standby",
    "scratch_directory",
    "start_compute",
    "start_server",
]


@pytest.fixture(scope="session")
def find_bin_directory():
    """Returns a function that installs a version again if the server's user cannot reach .tools."""
    with ExitStack() as stack:

        @functools.cache
        def find(major_version):
            directory = postgres.BIN_DIRECTORIES[major_version].resolve()
            if not (directory / "postgres").exists():
                pytest.skip(f"PostgreSQL {major_version} is not installed in {directory}")
            if not postgres.SERVER_USER or all(
                path.stat().st_mode & 0o001 for path in directory.parents
            ):
                return directory
            prefix = stack.enter_context(postgres.create_scratch_directory()) / "prefix"
            # A copy would still read the files of its original prefix.
            command = ["micromamba", "create", "--yes", "--quiet", "--channel=conda-forge"]
            subprocess.run(
                [*command, f"--prefix={prefix}", f"postgresql={major_version}"], check=True
            )
            return prefix / "bin"

        yield find


@pytest.fixture
def select_version(monkeypatch, find_bin_directory):
    """Returns a function that selects the major version of all later PostgreSQL programs."""

    def select(major_version):
        monkeypatch.setattr(postgres, "BIN_DIRECTORY", find_bin_directory(major_version))
        assert postgres.get_major_version() == major_version

    return select
