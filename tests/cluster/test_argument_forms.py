"""Spellings of commands and values that users try first."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY


def run_program(*arguments):
    command = [BUILD_DIRECTORY / "pagestore", *arguments]
    return subprocess.run(command, env={}, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("arguments", "word"), [(["databse", "list"], "databse"), (["database", "ls"], "ls")]
)
def test_unknown_command_is_named(arguments, word):
    result = run_program(*arguments)
    assert result.returncode == 2 and f'"{word}" is not a command' in result.stderr


@pytest.mark.parametrize(
    ("time", "is_valid"),
    [
        ("2027-01-09 06:20+00", True),
        ("2027-01-09T06:20:01,123456789+01:00", True),
        ("2027-01-09 06:20", False),
    ],
)
def test_time_needs_an_offset_but_no_seconds(time, is_valid):
    result = run_program("database", "branch", "child", "--from=db", f"--time={time}")
    assert ("--controller HOST:PORT is required" if is_valid else "UTC offset") in result.stderr


def test_check_of_configuration_loads_the_credentials(tmp_path):
    options = [f"--data-directory={tmp_path}", f"--object-store={tmp_path}", "--etcd=127.0.0.1:1"]
    options += ["--name=log", f"--credentials={tmp_path}/absent", "--check-config"]
    result = run_program("log-server", *options)
    assert result.returncode == 2 and f"{tmp_path}/absent" in result.stderr


def test_controller_variable_and_time_units(start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    environment = cluster.environment | {
        "PAGESTORE_CONTROLLER": cluster.get_node("controller-1").address,
        "PAGESTORE_CLUSTER": "",
    }
    command = [cluster.program, "database", "create", "db", "--shards=1", "--retention=7d"]
    subprocess.run(command, env=environment, check=True)
    assert cluster.run_json("database", "retention", "db")["retention_seconds"] == 7 * 24 * 3600
    link = subprocess.check_output([cluster.program, "cluster", "status-page"], env=environment)
    assert link.startswith(b"https://127.0.0.1:")
