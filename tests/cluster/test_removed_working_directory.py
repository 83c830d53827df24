"""Commands in a shell whose working directory has been removed."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY


@pytest.mark.parametrize("is_relative", [False, True])
def test_cluster_command_reports_an_error_instead_of_aborting(tmp_path, is_relative):
    working_directory = tmp_path / "removed"
    working_directory.mkdir()
    directory = "cluster" if is_relative else tmp_path / "cluster"
    command = [BUILD_DIRECTORY / "pagestore", "cluster", "status", f"--cluster={directory}"]
    result = subprocess.run(
        ["sh", "-c", 'rmdir ../removed && exec "$@"', "sh", *command],
        cwd=working_directory,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 1, result.stderr
    assert f"pagestore: not found: {directory}" in result.stderr
