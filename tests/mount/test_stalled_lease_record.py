"""A mount renews its lease without the overlay's file `lease` of release 0.2.1."""

import os
import time

from tests.mount.mounting import Mount
from tests.mount.test_mount import source
from tests.support.cluster import wait_until

__all__ = ["source"]

LEASE_SECONDS = 8


def test_lease_outlasts_a_stalled_write_of_its_record(source, scratch_directory):
    def is_renewed():
        leases = source.database.run_json_command("database", "retention")["leases"]
        return any(
            lease["holder"].startswith("mount:") and lease["expiry_unix_time_ms"] > min_expiry_ms
            for lease in leases
        )

    with Mount(source.database, source.target_option, scratch_directory) as mount:
        mount.start(f"--lease-duration={LEASE_SECONDS}")
        fifo_path = scratch_directory / "fifo"
        os.mkfifo(fifo_path)  # Without a reader, open(2) for writing blocks.
        fifo_path.chmod(0o666)
        fifo_path.replace(mount.overlay_directory / "lease")
        min_expiry_ms = (time.time() + 2 * LEASE_SECONDS) * 1000
        wait_until(is_renewed, f"the lease exceeds {min_expiry_ms=}", 2 * LEASE_SECONDS)
