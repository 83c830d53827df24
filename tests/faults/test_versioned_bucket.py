"""A bucket with versioning keeps removed data, but no version of a receipt or a marker."""

import json
from pathlib import Path

import pytest

from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until

UNSIGNED_PAYLOAD = ("--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD")


@pytest.fixture
def versioned_minio(minio):
    body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    minio.send_request("/pages?versioning=", "--request", "PUT", "--data", body, *UNSIGNED_PAYLOAD)
    return minio


def list_keys(minio, element_name):
    listing = minio.send_request("/pages?versions=", *UNSIGNED_PAYLOAD)
    assert listing.findtext("{*}IsTruncated") == "false"
    return [key.text for key in listing.iterfind(f"{{*}}{element_name}/{{*}}Key")]


def is_temporary(key):
    return "~" in key or "markers/" in key


def store_and_delete_database(minio, start_small_cluster, load_database, environment):
    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url}", shard_server_count=1, environment=environment
    )
    load_database(cluster)
    cluster.run("shard", "split", "db", "--shard=1")
    wait_until(lambda: minio.find_paths("**/*.layer"), "the parent has flushed")
    cluster.verify_database("db")
    cluster.run("database", "delete", "db", "--force")
    wait_until(
        lambda: any(key.endswith(".layer") for key in list_keys(minio, "DeleteMarker")),
        "a layer is removed",
    )
    assert any(key.endswith(".layer") for key in list_keys(minio, "Version"))
    return cluster


def test_temporary_objects_leave_no_version(versioned_minio, start_small_cluster, load_database):
    minio = versioned_minio
    store_and_delete_database(minio, start_small_cluster, load_database, CREDENTIALS)
    assert list(filter(is_temporary, list_keys(minio, "DeleteMarker"))) == []

    def has_removed_first_marker():
        markers = [
            key for key in list_keys(minio, "Version") if key.startswith("metadata/markers/")
        ]
        return markers and not any(f"/{1:016x}-" in key for key in markers)

    wait_until(has_removed_first_marker, "the first marker has no version")


def test_policy_may_forbid_the_removal_of_versions(
    versioned_minio, start_small_cluster, load_database
):
    minio = versioned_minio
    statements = [
        {"Effect": effect, "Action": [action], "Resource": ["arn:aws:s3:::*"]}
        for effect, action in [("Allow", "s3:*"), ("Deny", "s3:DeleteObjectVersion")]
    ]
    fields = minio.assume_role(json.dumps({"Version": "2012-10-17", "Statement": statements}))
    environment = {
        "AWS_ACCESS_KEY_ID": fields["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": fields["SecretAccessKey"],
        "AWS_SESSION_TOKEN": fields["SessionToken"],
    }
    cluster = store_and_delete_database(minio, start_small_cluster, load_database, environment)
    assert any(map(is_temporary, list_keys(minio, "DeleteMarker")))
    assert "s3_version_removal_refused" in Path(cluster.get_node("shard-1").log_file).read_text()
