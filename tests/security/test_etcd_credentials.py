"""While its credential files are invalid, a node keeps the previous ones for etcd too."""

import json

import pytest

from tests.faults.recovering import SMALL_CLUSTER
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until


@pytest.mark.parametrize("file_name", ["node.crt", "ca.crt", "etcd-client.crt"])
def test_node_reconnects_to_etcd_with_previous_credentials(start_cluster, file_name):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    current, renewed = cluster.directory / "current", cluster.directory / "renewed"
    for directory in (current, renewed):
        cluster.run(
            "credentials", "issue", "c2", "--host=127.0.0.1", f"--output-directory={directory}"
        )
    cluster.start_extra_node(cluster.get_node("controller-1"), "c2", f"--credentials={current}")

    def find_event(name):
        lines = (cluster.directory / "logs/c2.extra").read_text().splitlines()
        return next((json.loads(line) for line in lines if f'"{name}"' in line), None)

    address = wait_until(lambda: find_event("node_started"), "c2 starts")["fields"]["http_address"]

    def reaches_etcd():
        checks = HttpClient(address).send("GET", "/health/ready").parse_json()["checks"]
        return checks["etcd"] == "ok"

    wait_until(reaches_etcd, "c2 reaches etcd")
    # A renewal whose copy has ended within its first file, or before the key.
    content = b"" if file_name == "ca.crt" else (renewed / "node.crt").read_bytes()
    (current / file_name).write_bytes(content)
    wait_until(lambda: find_event("credentials_reload_failed"), "c2 refuses the files")
    cluster.kill_node("etcd-1")
    wait_until(lambda: not reaches_etcd(), "c2 loses its connections to etcd")
    cluster.start_node("etcd-1")
    wait_until(reaches_etcd, "c2 reaches etcd again")
