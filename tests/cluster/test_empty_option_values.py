"""An empty value does not take the next argument. No command here opens a connection."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY


@pytest.mark.parametrize("key", ["etcd", "data-directory", "object-store"])
def test_empty_value_is_refused(tmp_path, key):
    options = {"name": "a", "data-directory": tmp_path, "object-store": tmp_path}
    options |= {"etcd": "127.0.0.1:13001"}
    command = [BUILD_DIRECTORY / "pagestore", "log-server", "--check-config"]
    command += [f"--{name}={value}" for name, value in options.items() if name != key]
    result = subprocess.run([*command, f"--{key}=", "--json"], capture_output=True, timeout=120)
    assert result.returncode == 2
    assert f"--{key}=: the value is empty" in result.stderr.decode()
