"""The configuration file of `pagestore follower`."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY

CONTROLLER = 'controller = ["127.0.0.1:7000"]\n'
DATABASE = '[[databases]]\nname = "db"\nsource = "host=/nonexistent"\n'


@pytest.mark.parametrize(
    ("expected_message", "text"),
    [
        ("controller", DATABASE),
        ("array of strings", "controller = 1"),
        ("databases.source", f'{CONTROLLER}[[databases]]\nname = "db"'),
        ("databases.token", f'{CONTROLLER}{DATABASE}token = "x"'),
        ("lower-case letters", f'{CONTROLLER}{DATABASE}slot = "A"'),
        ("repeats", CONTROLLER + 2 * DATABASE),
        pytest.param(
            "limit of 256",
            CONTROLLER + "".join(DATABASE.replace("db", str(n)) for n in range(257)),
            id="limit",
        ),
    ],
)
def test_invalid_configuration_is_a_usage_error(tmp_path, expected_message, text):
    path = tmp_path / "follower.toml"
    path.write_text(text)
    command = [BUILD_DIRECTORY / "pagestore", "follower", "--config", path, "--check-config"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2 and expected_message in result.stderr
