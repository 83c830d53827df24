"""The HTTP port of `pagestore follower`, which has no authentication."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, fetch_url, wait_until

DATABASE = '\n[[databases]]\nname = "shop"\nsource = "host=/nonexistent"\n'
CONTROLLER = 'controller = ["127.0.0.1:7000"]\n'


@pytest.fixture
def start_follower(network, tmp_path):
    """Returns a function that returns the listening TCP addresses of the network namespace."""
    processes = []

    def start(text):
        path = tmp_path / "follower.toml"
        path.write_text(text + DATABASE)
        command = [BUILD_DIRECTORY / "pagestore", "follower", f"--config={path}"]
        processes.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        assert "follower_started" in processes[-1].stderr.readline()
        lines = subprocess.check_output(["ss", "-Hltn"], text=True).splitlines()
        return [line.split()[3] for line in lines]

    yield start
    for process in processes:
        with process:
            process.kill()


@pytest.mark.parametrize(
    "text",
    [CONTROLLER, (REPOSITORY_DIRECTORY / "deploy/follower.toml").read_text()],
    ids=["minimal_file", "packaged_file"],
)
def test_follower_opens_no_port_by_default(start_follower, text):
    assert start_follower(text) == []


@pytest.mark.parametrize(
    ("line", "expected_address"),
    [("metrics-port = 7011", "127.0.0.1:7011"), ('metrics-host = "127.0.0.2"', "127.0.0.2:7010")],
)
def test_either_key_opens_the_port(start_follower, line, expected_address):
    assert start_follower(CONTROLLER + line) == [expected_address]
    url = f"http://{expected_address}/metrics"
    wait_until(lambda: 'database="shop"' in fetch_url(url), "the database has metrics")
