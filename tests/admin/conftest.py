"""Fixtures of the tests of the HTTP port."""

import pytest

from tests.support.admin_api import HttpClient

WORKLOAD = """
duration_seconds = {duration_seconds}
warmup_seconds = 0
floor_seconds = 0
busy_poll = false

[[databases]]
name = "shop"
count = {count}
size_mib = 4
shards = 4
stripe_size_pages = 8
log_mb_per_s = 0.5
append_interval_ms = 10
digests = false
mix = {{ preset = "uniform" }}
reads = {{ just_acknowledged = 200 }}
"""


@pytest.fixture
def api(cluster):
    return HttpClient.connect(cluster)


@pytest.fixture
def write_workload(tmp_path):
    """Returns a function that writes a light workload on "shop", and returns its path."""

    def write(duration_seconds, count=1):
        path = tmp_path / "workload.toml"
        path.write_text(WORKLOAD.format(duration_seconds=duration_seconds, count=count))
        return path

    return write
