"""The repairs read catalogs, whose layout depends on the major version."""

import pytest

from tests.compute import test_page_repairs
from tests.mount.conftest import skip_without_fuse
from tests.support import postgres


@pytest.mark.parametrize("major_version", [16, 17, 18])
def test_successor_repeats_no_values_of_sequences(
    select_version, cluster, start_compute, major_version
):
    skip_without_fuse()
    select_version(major_version)
    options = ["--shards=2", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
    cluster.run("database", "create", "db", *options, "--", "--auth=trust")
    compute = start_compute(**test_page_repairs.SETTINGS)
    test_page_repairs.draw_unlogged_values(compute)
    compute.kill()
    test_page_repairs.check_sequences(start_compute(**test_page_repairs.SETTINGS))
