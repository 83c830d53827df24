"""Buckets that require server-side encryption with a KMS key, or virtual-hosted addresses."""

import contextlib

import pytest

from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS, MinioServer
from tests.support.cluster import wait_until

KEY_NAME = "pages-key"
KMS_ENVIRONMENT = {"MINIO_KMS_SECRET_KEY": f"{KEY_NAME}:{'A' * 43}="}


class EncryptionPolicyProxy(HttpProxy):
    """Denies each write that does not name the key, as a bucket policy does."""

    denied_count = 0

    def forward_request(self, _path, body, send):
        request = send.__self__
        if request.command == "PUT" and (
            request.headers["x-amz-server-side-encryption"] != "aws:kms"
            or request.headers["x-amz-server-side-encryption-aws-kms-key-id"] != KEY_NAME
        ):
            self.denied_count += 1
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        return send(body)


@contextlib.contextmanager
def start_minio(directory, environment):
    with contextlib.closing(MinioServer(directory, environment=environment)) as server:
        server.wait_until_ready()
        yield server


def store_read_and_delete_database(minio, cluster, load_database):
    load_database(cluster)
    cluster.run("shard", "split", "db", "--shard=1")
    wait_until(lambda: minio.find_paths("**/*.pointer"), "the parent has flushed")
    cluster.erase_disk("shard-1")
    cluster.start()
    cluster.verify_database("db")
    cluster.run("database", "delete", "db", "--force")
    wait_until(lambda: not minio.find_paths("**/*.layer"), "the layers are removed")


def test_every_write_names_the_kms_key(tmp_path, start_small_cluster, load_database):
    with (
        start_minio(tmp_path / "minio", KMS_ENVIRONMENT) as minio,
        contextlib.closing(EncryptionPolicyProxy(minio.address)) as proxy,
    ):
        cluster = start_small_cluster(
            f"--object-store=http://{proxy.address}/pages",
            shard_server_count=1,
            environment=CREDENTIALS | {"PAGESTORE_S3_KMS_KEY_ID": KEY_NAME},
        )
        store_read_and_delete_database(minio, cluster, load_database)
        assert proxy.denied_count == 0


class HostRecordingProxy(HttpProxy):
    def __init__(self, target_address):
        self.hosts = set()
        super().__init__(target_address)

    def refuse_request(self, headers):
        self.hosts.add(headers["Host"])


def test_requests_are_virtual_hosted(tmp_path, start_small_cluster, load_database):
    with (
        start_minio(tmp_path / "minio", {"MINIO_DOMAIN": "localhost"}) as minio,
        contextlib.closing(HostRecordingProxy(minio.address)) as proxy,
    ):
        # libcurl resolves every name under localhost to loopback by itself.
        cluster = start_small_cluster(
            f"--object-store=http://localhost:{proxy.server_port}/pages",
            shard_server_count=1,
            environment=CREDENTIALS | {"PAGESTORE_S3_ADDRESSING_STYLE": "virtual"},
        )
        store_read_and_delete_database(minio, cluster, load_database)
        assert proxy.hosts == {f"pages.localhost:{proxy.server_port}"}


@pytest.mark.parametrize(
    ("environment", "message"),
    [
        ({"PAGESTORE_S3_ENCRYPTION": "kms"}, "must be one of AES256, aws:kms"),
        ({"PAGESTORE_S3_ADDRESSING_STYLE": "host"}, "must be one of path, virtual"),
        ({"PAGESTORE_S3_KMS_KEY_ID": "key\r\nx: y"}, "must be the ID, ARN or alias"),
        ({"PAGESTORE_S3_KMS_KEY_ID": "key", "PAGESTORE_S3_ENCRYPTION": "AES256"}, "cannot be used"),
    ],
)
def test_invalid_setting_is_named(minio, start_small_cluster, environment, message):
    with pytest.raises(RuntimeError, match=message):
        start_small_cluster(
            f"--object-store={minio.bucket_url}", environment=CREDENTIALS | environment
        )
