import os

import pytest

from tests.oracle.conftest import create_database, scratch_directory, start_server

__all__ = ["create_database", "scratch_directory", "start_server"]


def skip_without_fuse():
    try:
        os.close(os.open("/dev/fuse", os.O_RDWR))
    except OSError as error:
        pytest.skip(f"this machine lacks FUSE: {error}")


@pytest.fixture(autouse=True)
def require_fuse():
    skip_without_fuse()
