"""--check-config must refuse addresses that cannot work. It opens no connection."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY


def check_config(tmp_path, key, value):
    options = {"name": "a", "data-directory": tmp_path, "object-store": tmp_path}
    options |= {"etcd": "127.0.0.1:13001", key: value}
    command = [BUILD_DIRECTORY / "pagestore", "log-server", "--check-config", "--plaintext"]
    command += [f"--{name}={text}" for name, text in options.items()]
    return subprocess.call(command, timeout=120)


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("etcd", "127.0.0.1:99999"),
        ("etcd", "ftp://127.0.0.1:13001"),
        ("advertise-host", "a b"),
        ("advertise-host", "127.0.0.1:13000"),
        ("listen", "[::0]:13000"),
        ("object-store", "http://127.0.0.1:99999/bucket"),
    ],
)
def test_invalid_address_is_refused(tmp_path, key, value):
    assert check_config(tmp_path, key, value) == 2


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("etcd", "[::1]:13001,http://localhost:13002/"),
        ("advertise-host", "log_1.localhost"),
        ("advertise-host", "[::1]"),
        ("listen", "[::1]:13000"),
        ("object-store", "http://[::1]:13003/bucket/prefix"),
    ],
)
def test_valid_address_is_accepted(tmp_path, key, value):
    assert check_config(tmp_path, key, value) == 0
