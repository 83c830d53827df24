"""Usage errors of commands that get a connection string."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY
from tests.support.open_bugs import check_promise, open_bug

PASSWORD = "correct-horse-7431"
SOURCE = f"host=/nonexistent user=replicator password={PASSWORD}"


@open_bug("bug-usage-error-prints-password")
@pytest.mark.parametrize(
    "arguments",
    [
        ["wal", "follow", "shop", "--source", *SOURCE.split()],
        ["wal", "append", "shop", "--wal-directory=/nonexistent", "--source", SOURCE],
        ["database", "create", "shop", "--shards", f"--source={SOURCE}"],
    ],
    ids=["unquoted_value", "unknown_option", "missing_value"],
)
def test_usage_error_omits_the_password(tmp_path, arguments):
    command = [BUILD_DIRECTORY / "pagestore", *arguments]
    environment = {"PAGESTORE_CLUSTER": str(tmp_path)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    check_promise(PASSWORD not in result.stdout + result.stderr, result.stderr)
