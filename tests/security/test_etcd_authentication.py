"""An etcd with `auth enable`, whose user may access only the prefix pagestore/."""

import json
import ssl
import urllib.request
from pathlib import Path

import pytest

from tests.faults.recovering import encode_key
from tests.support.cluster import Cluster, fetch_url, wait_until

SIZE_OPTIONS = ("--controllers=1", "--shard-servers=1", "--workers=2", "--memory-mib=512")
PASSWORD = 'first "secret" ä'


class EtcdAdministrator:
    def __init__(self, cluster):
        node = cluster.get_node("etcd-1")
        self._url = f"https://{node.address}/v3/auth"
        arguments = Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")
        options = dict(argument.split("=", 1) for argument in arguments if "=" in argument)
        context = ssl.create_default_context(cafile=options["--trusted-ca-file"])
        context.load_cert_chain(options["--cert-file"], options["--key-file"])
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def send_request(self, path, headers=None, **fields):
        body = json.dumps(fields).encode()
        request = urllib.request.Request(f"{self._url}/{path}", body, headers or {})
        with self._opener.open(request, timeout=60) as response:
            return json.load(response)

    def send_root_request(self, path, **fields):
        token = self.send_request("authenticate", name="root", password="root")["token"]
        self.send_request(path, {"Authorization": token}, **fields)

    def enable_authentication(self):
        for name, password in [("root", "root"), ("pagestore", PASSWORD)]:
            self.send_request("user/add", name=name, password=password)
            self.send_request("role/add", name=name)
            self.send_request("user/grant", user=name, role=name)
        keys = {"key": encode_key("pagestore/"), "range_end": encode_key("pagestore0")}
        self.send_request("role/grant", name="pagestore", perm={"permType": "READWRITE", **keys})
        self.send_request("enable")


@pytest.fixture
def password_path(tmp_path):
    path = tmp_path / "password"
    path.write_text(f"{PASSWORD}\r\n", encoding="utf-8")
    return path


@pytest.fixture
def cluster(tmp_path, password_path):
    with Cluster(tmp_path / "cluster") as result:
        result.environment["PAGESTORE_ETCD_USER"] = "pagestore"
        result.environment["PAGESTORE_ETCD_PASSWORD_FILE"] = str(password_path)
        result.start(*SIZE_OPTIONS)
        yield result


def read_logs(cluster):
    return "".join(Path(node.log_file).read_text() for node in cluster.list_nodes())


def test_cluster_follows_activation_restart_and_new_password(cluster, password_path, load_database):
    administrator = EtcdAdministrator(cluster)
    administrator.enable_authentication()
    load_database(cluster)
    cluster.restart_node("etcd-1")
    cluster.run("shard", "split", "db", "--shard=1")

    administrator.send_root_request("user/changepw", name="pagestore", password="second-secret")
    wait_until(lambda: "invalid user ID or password" in read_logs(cluster), "the cause is logged")
    password_path.write_text("second-secret")
    cluster.run("database", "create", "second", "--shards=1")
    cluster.restart_node("shard-1")
    cluster.verify_database("db")

    outputs = read_logs(cluster)
    for node in cluster.list_nodes():
        outputs += Path(f"/proc/{node.pid}/cmdline").read_text() + fetch_url(node.metrics_url)
    assert "secret" not in outputs


def test_metadata_is_recovered_into_an_etcd_with_authentication(cluster, load_database):
    load_database(cluster)
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    EtcdAdministrator(cluster).enable_authentication()
    cluster.run("metadata", "recover")
    cluster.start()
    cluster.verify_database("db")


def test_missing_settings_are_named(cluster, password_path):
    EtcdAdministrator(cluster).enable_authentication()
    template = cluster.get_node("controller-1")

    def start_node(name, expected_text):
        process = cluster.start_extra_node(template, name)
        log_path = cluster.directory / f"logs/{name}.extra"
        wait_until(lambda: expected_text in log_path.read_text(), f"{name} logs {expected_text}")
        return process

    cluster.environment["PAGESTORE_ETCD_PASSWORD_FILE"] = f"{password_path}.missing"
    assert start_node("c2", "PAGESTORE_ETCD_PASSWORD_FILE: cannot open").wait(60) != 0
    del cluster.environment["PAGESTORE_ETCD_PASSWORD_FILE"]
    assert start_node("c3", "must be set together").wait(60) != 0
    del cluster.environment["PAGESTORE_ETCD_USER"]
    start_node("c4", "etcd requires PAGESTORE_ETCD_USER")
