"""The mark of a clean stop and the counter of unlogged LSNs are in version-dependent layouts."""

import pytest

from tests.compute import test_unlogged_relations as unlogged
from tests.mount.conftest import skip_without_fuse
from tests.support import postgres


@pytest.mark.parametrize("major_version", [16, 17, 18])
def test_clean_stop_keeps_unlogged_relations(select_version, cluster, start_compute, major_version):
    skip_without_fuse()
    select_version(major_version)
    options = ["--shards=2", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
    cluster.run("database", "create", "db", *options)
    compute = unlogged.start_with_rows(start_compute)
    content = unlogged.read_content(compute)
    unlogged.restart_compute(compute)
    assert unlogged.read_content(compute) == content
    compute.kill()
    compute.start()
    assert unlogged.read_content(compute) == unlogged.EMPTY_CONTENT
