"""Configuration files of the nodes."""

import re
import subprocess
import tomllib

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, Cluster, wait_until

ROLES = ["controller", "log-server", "shard-server"]
COMMAND_LINE_ONLY = {
    "help",
    "config",
    "check-config",
    "cluster",
    "controller",
    "json",
    "ca-file",
    "token-file",
}
REQUIRED_KEYS = 'name = "n1"\ndata-directory = "d"\netcd = ["127.0.0.1:1"]\nobject-store = "./o"\n'


def run_program(*arguments):
    command = [BUILD_DIRECTORY / "pagestore", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def issue_credentials(directory):
    """Returns the directory of a node on 127.0.0.1."""
    authority_option = f"--authority={directory}/authority"
    options = [authority_option, "--host=127.0.0.1", f"--output-directory={directory}/node"]
    run_program("credentials", "init", authority_option).check_returncode()
    run_program("credentials", "issue", "node", *options).check_returncode()
    return directory / "node"


def check_config(path, *options, role="shard-server"):
    return run_program(role, f"--config={path}", "--check-config", *options)


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize(("encoding", "newline"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_example_file_loads(tmp_path, role, encoding, newline):
    path = tmp_path / "node.toml"
    path.write_text(
        (REPOSITORY_DIRECTORY / f"deploy/{role}.toml").read_text(), encoding, None, newline
    )
    result = check_config(path, f"--credentials={issue_credentials(tmp_path)}", role=role)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("role", ROLES)
def test_example_file_requires_credentials(role):
    settings = tomllib.loads((REPOSITORY_DIRECTORY / f"deploy/{role}.toml").read_text())
    assert settings["credentials"] == "/etc/pagestore/credentials"


@pytest.mark.parametrize("role", ROLES)
@pytest.mark.parametrize("line", ["", "plaintext = false"])
def test_node_needs_credentials_or_plaintext(network, tmp_path, monkeypatch, role, line):
    monkeypatch.chdir(tmp_path)
    path = tmp_path / "node.toml"
    path.write_text(REQUIRED_KEYS + line)
    for options in (["--check-config"], []):
        result = run_program(role, f"--config={path}", *options)
        assert result.returncode == 2
        assert "--credentials" in result.stderr and "plaintext = true" in result.stderr
    assert list(tmp_path.iterdir()) == [path]
    credentials_option = f"--credentials={issue_credentials(tmp_path)}"
    assert check_config(path, credentials_option, role=role).returncode == 0
    assert check_config(path, "--plaintext", role=role).returncode == 0
    result = check_config(path, "--plaintext", credentials_option, role=role)
    assert result.returncode == 2 and "exclude each other" in result.stderr


def test_duration_with_a_minimum_takes_a_unit(tmp_path):
    path = tmp_path / "node.toml"
    path.write_text(REQUIRED_KEYS)
    assert check_config(path, "--plaintext", "--scrub-interval=24h").returncode == 0
    assert "0h is below the minimum" in check_config(path, "--scrub-interval=0h").stderr


@pytest.mark.parametrize(
    ("line", "expected_message"),
    [
        ("memory_mib = 64", "memory_mib is unknown; the keys here are name,"),
        ("rebalance-moves = 1", "rebalance-moves is unknown"),
        ("[server]", "server is unknown"),
        ("json = true", "json is unknown"),
        ('workers = "4"', "workers must be an integer"),
        ("workers = 1.5", "workers must be an integer"),
        ("workers = 0", "workers is invalid: 0 is below the minimum of 1"),
        ("workers = 257", "workers is invalid: 257 is above the maximum of 256"),
        ("workers = -1", "workers is invalid: '-1' is not an integer between 0 and"),
        ('scrub-interval = "24h"', "scrub-interval must be a number"),
        ("scrub-interval = nan", "scrub-interval is invalid: 'nan' is not a number of seconds"),
        ("zone = 1", "zone must be a string"),
        ('listen = "7000"', 'listen is invalid: "7000" is not HOST:PORT'),
        ('name = "n2"', "cannot redefine existing string 'name'"),
        ("zone = a", "Error while parsing value"),
    ],
)
def test_error_names_file_line_and_key(tmp_path, line, expected_message):
    path = tmp_path / "node.toml"
    path.write_text(f"{REQUIRED_KEYS}{line}\n")
    # An option does not hide an error in the value that it overrides.
    result = check_config(path, "--workers=1")
    assert result.returncode == 2
    assert result.stderr.startswith(f"{path}:5: ")
    assert expected_message in result.stderr


def test_missing_key_missing_file_and_utf16_are_named(tmp_path):
    path = tmp_path / "node.toml"
    assert "No such file" in check_config(path).stderr
    path.write_text(REQUIRED_KEYS, "utf-16")
    assert "save it as UTF-8" in check_config(path).stderr
    path.write_text(REQUIRED_KEYS.replace('name = "n1"', ""))
    assert f"--name is required, or the key name in {path}" in check_config(path).stderr
    assert check_config(path, "--name=n1", "--plaintext").returncode == 0


def test_manual_lists_every_key():
    help_text = "".join(run_program(role, "--help").stdout for role in ROLES)
    keys = set(re.findall(r"^  (?:-h,)?--([\w-]+)", help_text, re.MULTILINE)) - COMMAND_LINE_ONLY
    manual = (REPOSITORY_DIRECTORY / "docs/reference.md").read_text()
    section = manual.split("\n## Node configuration\n")[1].split("\n## ")[0]
    assert set(re.findall(r"^\| `(\w[\w-]*)` \|", section, re.MULTILINE)) == keys


def test_nodes_use_the_file_and_options_override_it(start_cluster, tmp_path):
    path = tmp_path / "node.toml"
    # `cluster up` gives the name and the etcd endpoints on the command line.
    path.write_text('zone = "from-file"\nname = "ignored"\netcd = ["ignored.invalid:1"]\n')
    cluster = start_cluster(
        "--shard-servers=1",
        f"--shard-server-config={path}",
        f"--log-server-config={path}",
        "--log-server-options=zone=from-option",
    )
    wait_until(lambda: len(cluster.run_json("node", "list")["nodes"]) == 4, "all nodes are listed")
    zones = {node["name"]: node["zone"] for node in cluster.run_json("node", "list")["nodes"]}
    assert (zones["shard-1"], zones["log-1"]) == ("from-file", "from-option")


@pytest.mark.parametrize("setting", ["no-such-key=1", "collection-interval=0"])
def test_cluster_up_stores_no_invalid_setting(tmp_path, setting):
    with Cluster(tmp_path / "cluster") as cluster:
        result = cluster.run("cluster", "up", f"--controller-options={setting}", check=False)
        assert result.returncode == 2
        assert setting.partition("=")[0] in result.stderr.decode()
        assert not (cluster.directory / "cluster.json").exists()
