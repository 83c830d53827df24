"""TLS on each port, the sources of credentials, upgrades, and where secrets must not appear."""

import contextlib
import http.client
import json
import socket
import ssl
import stat
import time
from pathlib import Path

import pytest

from tests.faults.minio import CREDENTIALS, MinioServer
from tests.security import wire
from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster, fetch_url, wait_until

SMALL = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"]


def send_request(address, context, path, token=None, body=None):
    """Returns the status code. Without a context it uses plain HTTP."""
    connection = (
        http.client.HTTPSConnection(address, context=context, timeout=60)
        if context
        else http.client.HTTPConnection(address, timeout=60)
    )
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request("POST" if body else "GET", path, body, headers)
        return connection.getresponse().status


def test_workers_accept_only_tls_1_3(secured):
    for role in ("controller", "log-server", "shard-server"):
        assert secured.connect(role, None).socket.version() == "TLSv1.3"
    secured.context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        secured.connect("controller", None)


def test_expiry_metric_includes_the_ca(start_cluster):
    cluster = start_cluster(*SMALL)
    max_ca_expiry_time = time.time() + 3650 * 86400
    time.sleep(2)  # The new certificate and token outlast the CA.
    output_option = f"--output-directory={cluster.directory}/credentials/node"
    cluster.run(
        "credentials", "issue", "node", "--host=127.0.0.1", "--valid-days=3650", output_option
    )
    cluster.restart_node("shard-1")
    expiry_time = cluster.read_metrics("shard-1")["pagestore_credentials_expiry_unix_seconds"]
    assert max_ca_expiry_time - 3600 < expiry_time <= max_ca_expiry_time


def test_metrics_need_a_token_over_tls_and_none_on_plain_loopback(secured):
    address = secured.cluster.get_node("shard-1").metrics_url.split("/")[2]
    assert send_request(address, None, "/metrics") == 200
    assert send_request(address, secured.context, "/health") == 200
    for token, expected_status in [
        (None, 401),
        ("a.b.c", 401),
        (secured.create_token("read,write,admin", "a"), 403),
        (secured.create_token("monitor"), 200),
    ]:
        assert send_request(address, secured.context, "/metrics", token) == expected_status


def test_etcd_requires_a_client_certificate(secured):
    request = [secured.addresses["etcd"], secured.context, "/v3/kv/range", None, '{"key": "YQ=="}']
    with pytest.raises(OSError):
        send_request(*request)
    directory = secured.cluster.directory / "credentials/node"
    secured.context.load_cert_chain(directory / "node.crt", directory / "node.key")
    assert send_request(*request) == 200


def test_errors_name_the_missing_credential(secured, tmp_path):
    other = Cluster(tmp_path / "unused")
    other.run("credentials", "init", f"--authority={tmp_path}")
    # This spelling of the address does not find the credentials of the local cluster.
    port = secured.addresses["controller"].rpartition(":")[2]
    command = ["database", "list", f"--controller=[127.0.0.1]:{port}"]
    ca_option = f"--ca-file={secured.ca_file}"
    for options, cause in [
        ([], "no CA certificate and no token"),
        ([ca_option], "the token is missing: give --token-file"),
        ([f"--token-file={tmp_path}/token"], "the CA certificate is missing: give --ca-file"),
        ([ca_option, f"--token-file={tmp_path}/absent"], f"{tmp_path}/absent"),
        ([ca_option, f"--token-file={tmp_path}/ca.key"], "not a token"),
        ([ca_option, f"--token-file={tmp_path}/token"], "key of another cluster"),
        ([f"--credentials={tmp_path}"], "certificate is not valid"),
    ]:
        assert cause in other.run(*command, *options, check=False).stderr.decode(), options
    token_file = tmp_path / "edited"
    token_file.write_bytes(f"\ufeff{secured.create_token('monitor')}\r\n".encode())
    other.run(*command, ca_option, f"--token-file={token_file}")
    other.environment["PAGESTORE_CREDENTIALS"] = str(secured.ca_file.parent)
    other.run(*command)


def test_node_refuses_unsafe_settings(tmp_path):
    program = Cluster(tmp_path / "unused")
    authority_option = f"--authority={tmp_path}/authority"
    program.run("credentials", "init", authority_option)
    assert b"already" in program.run("credentials", "init", authority_option, check=False).stderr
    issue = ["credentials", "issue", "n", "--host=127.0.0.1", f"--output-directory={tmp_path}/n"]
    program.run(*issue, authority_option)

    def start_node(*options):
        locations = [f"--data-directory={tmp_path}/data", f"--object-store={tmp_path}/objects"]
        with socket.create_server(("127.0.0.1", 0)) as etcd:
            etcd_option = f"--etcd=127.0.0.1:{etcd.getsockname()[1]}"
            arguments = ["controller", "--name=n", etcd_option, *locations, *options]
            return program.run(*arguments, check=False).stderr.decode()

    credentials_option = f"--credentials={tmp_path}/n"
    assert "needs TLS and tokens" in start_node(
        "--plaintext", "--listen=0.0.0.0:0", "--advertise-host=127.0.0.1"
    )
    assert "not valid for the advertised" in start_node(credentials_option, "--advertise-host=h")
    (tmp_path / "n/node.key").chmod(0o644)
    assert "chmod 600" in start_node(credentials_option)
    (tmp_path / "n/token-keys.pem").unlink()
    assert "token-keys.pem" in start_node(credentials_option)


def test_directory_from_before_tls_restarts_with_it(start_cluster):
    cluster = start_cluster("--plaintext", *SMALL)
    cluster.run("database", "create", "a", "--shards=1")
    assert b"cluster down" in cluster.run("cluster", "up", "--tls", check=False).stderr
    cluster.stop()
    path = cluster.directory / "cluster.json"
    layout = json.loads(path.read_text()) | {"version": 1}
    del layout["uses_tls"]
    layout["nodes"][0]["first_port"] += 1  # In version 1, the controller's port follows directly.
    path.write_text(json.dumps(layout))
    cluster.start()
    assert cluster.show_database("a")["name"] == "a"
    context = wire.create_tls_context(cluster.directory / "credentials/ca.crt")
    wire.Connection(cluster.get_node("log-1").address, context, None).close()


def test_secrets_stay_out_of_logs_arguments_and_metrics(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        cluster.run("credentials", "init", f"--authority={tmp_path}/s3")
        output_option = f"--output-directory={tmp_path}/minio/certificates"
        cluster.run(
            "credentials",
            "issue",
            "s3",
            "--host=127.0.0.1",
            output_option,
            f"--authority={tmp_path}/s3",
        )
        minio = MinioServer(tmp_path / "minio", ca_file=tmp_path / "s3/ca.crt")
        stack.callback(minio.close)
        minio.wait_until_ready()
        url = minio.bucket_url.replace("//", "//key:test-secret@")
        texts = [cluster.run("cluster", "up", f"--object-store={url}", check=False).stderr.decode()]
        assert "must not contain a user" in texts[0]

        cluster.environment |= CREDENTIALS | {"AWS_CA_BUNDLE": f"{tmp_path}/s3/ca.crt"}
        cluster.environment["SPDLOG_LEVEL"] = "debug"
        cluster.start(f"--object-store={minio.bucket_url}", *SMALL)
        workload_option = f"--workload={REPOSITORY_DIRECTORY}/bench/workloads/main.toml"
        sizes = ["--scale=0.001", "--duration=1"]
        cluster.run("bench", workload_option, *sizes, f"--write-wal={tmp_path}/wal")
        cluster.run("database", "create", "a", "--shards=1")
        cluster.run("wal", "append", "a", f"--wal-directory={tmp_path}/wal")
        cluster.run("shard", "split", "a", "--shard=1")
        wait_until(lambda: minio.find_paths("**/*.layer"), "the parent has flushed")

        (tmp_path / "passwords").touch(0o600)
        (tmp_path / "passwords").write_text("*:*:*:*:test-secret\n")
        source = f"host={tmp_path} passfile={tmp_path}/passwords"
        follower = cluster.start_command("wal", "follow", "a", "--source", source)
        texts.append(follower.stderr.readline())
        for source in ("password=a test-secret", "postgres://u:test-secret%zz@/"):
            result = cluster.run("wal", "follow", "a", f"--source={source}", check=False)
            texts.append(result.stderr.decode())
            assert "invalid connection string" in texts[-1]
        texts.append(Path(f"/proc/{follower.pid}/cmdline").read_text())
        assert "follow" in texts[-1]
        for node in cluster.list_nodes():
            texts += [Path(f"/proc/{node.pid}/cmdline").read_text(), fetch_url(node.metrics_url)]
            texts.append(Path(node.log_file).read_text())
        texts.append((cluster.directory / "cluster.json").read_text())

        secrets = ["test-secret"]
        for path in (cluster.directory / "credentials").rglob("*"):
            if path.name == "token" or path.suffix == ".key":
                assert stat.S_IMODE(path.stat().st_mode) == 0o600
                secrets.append(max(path.read_text().split(), key=len)[-40:])
        assert len(secrets) == 6
        assert [secret for secret in secrets if any(secret in text for text in texts)] == []

        del cluster.environment["AWS_CA_BUNDLE"]
        cluster.erase_disk("shard-1")
        result = cluster.run("cluster", "start-node", "shard-1", check=False)
        assert result.returncode != 0
        assert "SSL certificate" in result.stderr.decode()
