"""An etcd whose quota is full."""

import json
import ssl
import urllib.error
import urllib.request
from pathlib import Path

from tests.faults import actions
from tests.support.cluster import wait_until

NODE_COUNT = 7


class EtcdClient:
    """Administers the etcd of a cluster through its JSON gateway."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._node = cluster.get_node("etcd-1")
        self._command = Path(f"/proc/{self._node.pid}/cmdline").read_text().split("\0")[:-1]
        options = dict(argument.split("=", 1) for argument in self._command if "=" in argument)
        context = ssl.create_default_context(cafile=options["--trusted-ca-file"])
        context.load_cert_chain(options["--cert-file"], options["--key-file"])
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def try_request(self, path, **fields):
        """Returns True if the request succeeds."""
        url = f"https://{self._node.address}/v3/{path}"
        try:
            self._opener.open(url, json.dumps(fields).encode(), timeout=30).close()
        except urllib.error.HTTPError as error:
            error.close()
            return False
        except OSError:
            return False
        return True


def read_logs(cluster, role):
    return "".join(Path(node.log_file).read_text() for node in cluster.list_nodes(role))


def wait_for_etcd_health(cluster, expected_count):
    wait_until(
        lambda: actions.sum_metric(cluster, "etcd_reachable") == expected_count,
        f"etcd is healthy for {expected_count} nodes",
    )


def test_full_quota_is_reported_and_stops_no_append(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster)
    etcd = EtcdClient(cluster)
    alarm = {"memberID": 1, "alarm": "NOSPACE"}
    assert etcd.try_request("maintenance/alarm", action="ACTIVATE", **alarm)
    wait_for_etcd_health(cluster, 0)
    wait_until(lambda: "quota is full" in read_logs(cluster, "controller"), "the cause is logged")
    checker.wait_for_appends()
    assert etcd.try_request("maintenance/alarm", action="DEACTIVATE", **alarm)
    wait_for_etcd_health(cluster, NODE_COUNT)
    actions.split_first_shard(checker)
    checker.assert_promises_kept()
