import contextlib
import shutil

import pytest

from tests.faults.checker import Checker
from tests.faults.minio import MinioServer
from tests.support.cluster import Cluster


@pytest.fixture
def minio(tmp_path):
    with contextlib.closing(MinioServer(tmp_path)) as server:
        server.wait_until_ready()
        yield server
    shutil.rmtree(tmp_path)


@pytest.fixture
def start_small_cluster(tmp_path_factory):
    """Returns a function that starts a cluster of one-worker nodes with hooks."""
    with contextlib.ExitStack() as stack:

        def start(*options, shard_server_count=2, hook_names=(), environment=None):
            cluster = Cluster(tmp_path_factory.mktemp("cluster"), has_hooks=True, caps_memory=True)
            stack.enter_context(cluster).environment |= environment or {}
            for hook_name in hook_names:
                cluster.activate_hook(hook_name)
            sizes = [f"--shard-servers={shard_server_count}", "--workers=1", "--memory-mib=256"]
            cluster.start(
                "--controllers=2", "--log-server-options=memory-mib=256", *sizes, *options
            )
            return cluster

        yield start


@pytest.fixture
def start_checker(start_small_cluster):
    """Returns a function that starts the load. It ends before the clusters stop."""
    with contextlib.ExitStack() as stack:

        def start(cluster, waits_for_progress=True, **options):
            checker = stack.enter_context(contextlib.closing(Checker(cluster, "db", **options)))
            if waits_for_progress:
                checker.wait_for_progress()
            return checker

        yield start
