"""Usage errors and process arguments of commands that get a connection string."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import BUILD_DIRECTORY, wait_until
from tests.support.open_bugs import check_promise, open_bug

PASSWORD = "correct-horse-7431"
SOURCE = f"host=/nonexistent user=replicator password={PASSWORD}"
URI = f"postgresql://replicator:{PASSWORD}@%2Fnonexistent/shop"
SPLIT_SOURCE = ["host=/nonexistent", "password", "=", "'a", f"{PASSWORD}'"]
TOKEN = f"eyJhbGciOiJFZERTQSJ9.e30.{PASSWORD}"
TOKEN_OPTION = f"--token-file={TOKEN}"
NODE = ["log-server", "--check-config", "--name=a", "--data-directory=a"]


@pytest.mark.parametrize(
    "arguments",
    [
        ["wal", "follow", "shop", "--source", *SOURCE.split()],
        ["wal", "append", "shop", "--wal-directory=/nonexistent", "--source", SOURCE],
        ["database", "create", "shop", "--shards", f"--source={SOURCE}"],
        ["wal", "follow", "--source", *SOURCE.split()[::2]],
        ["wal", "follow", "shop", "--source", *SPLIT_SOURCE],
        ["database", "create", "shop", "--shards=1", "--source", *SOURCE.split()],
        ["database", "create", "shop", "--shards=1", "--source", *SPLIT_SOURCE],
        ["wal", "follow", "shop", URI],
        ["database", "list", f"--json={SOURCE}"],
        [f"--source={SOURCE}"],
        [*NODE, "--object-store=./a", f"--etcd=http://user:{PASSWORD},b@127.0.0.1:1"],
        [*NODE, "--etcd=127.0.0.1:1", f"--object-store=http://127.0.0.1:1?Signature={PASSWORD}"],
        ["database", "list", "--controller=127.0.0.1:1", f"--ca-file={__file__}", TOKEN_OPTION],
        ["database", "list", f"--token={TOKEN}"],
        ["database", "list", "--token", TOKEN],
        ["database", "list", f"dbname=passwords {SOURCE}"],
        [*NODE, "--object-store=./a", f"--etcd=user:{PASSWORD},b@127.0.0.1:1"],
        ["database", "list", f"-t{TOKEN}"],
        ["database", "list", "--token", f"Bearer {TOKEN}"],
    ],
    ids=[
        "unquoted_value",
        "unknown_option",
        "missing_value",
        "password_as_name",
        "split_password",
        "trailing_password",
        "trailing_split_password",
        "uri_without_option",
        "value_of_flag",
        "missing_command",
        "comma_in_list",
        "presigned_url",
        "token_as_path",
        "token_in_unknown_option",
        "token_after_unknown_option",
        "keyword_in_earlier_value",
        "comma_in_list_without_scheme",
        "token_in_short_option",
        "token_after_scheme",
    ],
)
def test_usage_error_omits_the_password(tmp_path, arguments):
    command = [BUILD_DIRECTORY / "pagestore", *arguments]
    environment = {"PAGESTORE_CLUSTER": str(tmp_path)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    check_promise(PASSWORD not in result.stdout + result.stderr, result.stderr)


@open_bug("bug-password-in-process-list")
def test_process_list_never_shows_the_password(tmp_path):
    # The dynamic linker waits for a writer of this FIFO, so the process stays before its main.
    os.mkfifo(tmp_path / "library")
    command = [BUILD_DIRECTORY / "pagestore", "wal", "follow", "shop", f"--source={SOURCE}"]
    with subprocess.Popen(command, env={"LD_PRELOAD": str(tmp_path / "library")}) as process:
        try:
            path = Path(f"/proc/{process.pid}/cmdline")
            wait_until(lambda: b"follow\0shop" in path.read_bytes(), "the program is loaded")
            check_promise(PASSWORD not in path.read_text(), "the process list has the password")
        finally:
            process.kill()
