"""Usage errors of commands that get a connection string."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY

PASSWORD = "correct-horse-7431"
SOURCE = f"host=/nonexistent user=replicator password={PASSWORD}"
URI = f"postgresql://replicator:{PASSWORD}@%2Fnonexistent/shop"
SPLIT_SOURCE = ["host=/nonexistent", "password", "=", "'a", f"{PASSWORD}'"]
TOKEN = f"eyJhbGciOiJFZERTQSJ9.e30.{PASSWORD}"
TOKEN_OPTION = f"--token-file={TOKEN}"
NODE = ["log-server", "--check-config", "--name=a", "--data-directory=a"]


def run_program(cluster_directory, *arguments):
    command = [BUILD_DIRECTORY / "pagestore", *arguments]
    environment = {"PAGESTORE_CLUSTER": str(cluster_directory)}
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)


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
    result = run_program(tmp_path, *arguments)
    assert result.returncode != 0
    assert PASSWORD not in result.stdout + result.stderr


@pytest.mark.parametrize(
    "command", [["wal", "follow", "shop"], ["database", "create", "shop", "--shards=1"]]
)
@pytest.mark.parametrize(
    "source",
    [
        SOURCE,
        URI,
        f"host=/nonexistent password = '{PASSWORD}'",
        f"host=/nonexistent sslpassword={PASSWORD}",
        f"postgresql://%2Fnonexistent/shop?pass%77ord={PASSWORD}",
    ],
    ids=["keyword", "uri", "spaces", "key_password", "escaped_parameter"],
)
def test_source_with_a_password_is_refused(tmp_path, command, source):
    result = run_program(tmp_path, *command, "--source", source)
    assert result.returncode == 2 and "passfile" in result.stderr
    assert PASSWORD not in result.stdout + result.stderr


@pytest.mark.parametrize(
    "source",
    [
        "host=/nonexistent passfile=/nonexistent/passwords",
        "host=/nonexistent password=''",
        "postgresql://replicator@%2Fnonexistent/passwords",
    ],
)
def test_source_without_a_password_is_accepted(tmp_path, source):
    result = run_program(tmp_path, "wal", "follow", "shop", "--source", source)
    assert result.returncode == 1 and "cluster" in result.stderr
