"""The parts that a shard server leaves if it crashes before it completes a multipart upload."""

from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import create_loaded_database
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS


def test_deletion_removes_the_parts_of_an_interrupted_upload(minio, start_cluster, monkeypatch):
    def list_parts():
        return minio.find_paths("../.minio.sys/multipart/*/*/*/part.1")

    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(*SIZE_OPTIONS, f"--object-store={minio.bucket_url}")
    create_loaded_database(cluster, "db")
    cluster.run("shard", "split", "db", "--shard=1")  # Flushes the parent.
    layer_paths = wait_until(lambda: minio.find_paths("databases/1/**/*.layer"), "a layer exists")
    # The test sends the requests of such an upload, because a real one needs a layer of 64 MiB.
    directory = layer_paths[0].parent.relative_to(minio.bucket_directory)
    path = f"/pages/{directory}/interrupted.layer"
    options = ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request"]
    upload_id = minio.send_request(f"{path}?uploads=", *options, "POST").findtext("{*}UploadId")
    minio.send_request(f"{path}?partNumber=1&uploadId={upload_id}", *options, "PUT", "--data", "x")
    assert list_parts()

    # A deletion aborts the uploads before it removes the objects.
    cluster.run("database", "delete", "db", "--force")
    wait_until(lambda: not minio.find_paths("databases/1/**/*.layer"), "no layer exists", 120)
    assert not list_parts()
