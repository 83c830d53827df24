"""Without the cluster, a read of a local page does not wait for the fetch of its neighbors."""

import os

from tests.mount.test_mount import mount, source

__all__ = ["mount", "source"]

PAGE_SIZE = 8192


def test_local_pages_are_read_before_any_fetch_has_timed_out(source, mount, cluster):
    path = mount.mount_point / source.get_table_path("untouched")

    def read_blocks(blocks):
        with path.open("rb") as file:
            return {b: os.pread(file.fileno(), PAGE_SIZE, b * PAGE_SIZE) for b in blocks}

    mount.start()
    expected_pages = read_blocks([301, 300, 204, 203, 202, 201, 200, 0])
    mount.stop()  # Empties the page cache, as eviction would.
    mount.start()
    cluster.kill_node(*(node.name for node in cluster.list_nodes("shard-server")))
    assert read_blocks(sorted(expected_pages)) == expected_pages
    assert "fetch_failed" not in mount.log_path.read_text()
