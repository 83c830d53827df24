"""A mount renews its lease while it creates or opens the overlay."""

import subprocess
import time

import pytest

from tests.mount.mounting import Mount
from tests.mount.test_leases import list_mount_holders
from tests.mount.test_mount import source
from tests.support.cluster import wait_until

__all__ = ["source"]

STALLED_CALL = b'int FUNCTION(int descriptor) { write(1, "stalled\\n", 8); for (;;) pause(); }'


@pytest.mark.parametrize("function_name", ["syncfs", "fdatasync"])
def test_lease_outlasts_a_stalled_sync_of_the_overlay(
    cluster, source, scratch_directory, function_name
):
    if function_name == "fdatasync":  # The opening of an existing overlay makes the first call.
        with Mount(source.database, source.target_option, scratch_directory) as mount:
            mount.start("--lease-duration=8")
            mount.stop()
    library_path, database = scratch_directory / "stalled_sync.so", source.database
    compiler_command = ["gcc", "-shared", "-fPIC", "-include", "unistd.h", "-xc", "-"]
    compiler_command.append(f"-DFUNCTION={function_name}")
    subprocess.run([*compiler_command, "-o", library_path], input=STALLED_CALL, check=True)
    command = [cluster.program, "mount", database.name, source.target_option, "--lease-duration=8"]
    command += ["--temporary", f"--overlay-directory={scratch_directory}/overlay"]
    command += [f"--mount-point={scratch_directory}/clone"]
    environment = {**cluster.environment, "LD_PRELOAD": str(library_path)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"stalled\n"
            time.sleep(20)
            wait_until(lambda: list_mount_holders(database), "the mount has a lease", 10)
        finally:
            process.kill()
