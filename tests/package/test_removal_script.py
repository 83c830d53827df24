"""The commands that deploy/debian/prerm gives to systemctl."""

import subprocess

from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.open_bugs import check_promise


def test_removal_disables_the_compute_units(tmp_path):
    script = (REPOSITORY_DIRECTORY / "deploy/debian/prerm").read_text()
    # The shell function replaces the program, and tmp_path the directory of a running systemd.
    script = 'systemctl() { echo "$@"; }\n' + script.replace("/run/systemd/system", str(tmp_path))
    output = subprocess.check_output(["sh", "-c", script, "prerm", "remove"], text=True)
    disable_commands = " ".join(line for line in output.splitlines() if "disable" in line.split())
    assert "pagestore-log-server" in disable_commands
    check_promise("pagestore-compute@" in disable_commands, f"no compute is disabled: {output}")
