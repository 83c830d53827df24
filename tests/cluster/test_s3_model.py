"""The S3 model of tools/s3_model, alone and as a gateway to three backends."""

import concurrent.futures
import contextlib
import http.client
import json
import random
import subprocess
from xml.etree import ElementTree

import pytest

from tests.support.cluster import BUILD_DIRECTORY, wait_until

MIB = 2**20


class Store:
    def __init__(self, address):
        self.address = address

    def send_request(self, method, path, body=None, headers=None):
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=60)) as connection:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()

    def change_settings(self, **settings):
        return self.send_request("POST", "/_control/settings", json.dumps(settings))[0]

    def get_count(self, name, cause, operation):
        lines = self.send_request("GET", "/_control/metrics")[1].decode().splitlines()
        series = f's3_{name}_total{{cause="{cause}",operation="{operation}"}}'
        return int(dict(line.split() for line in lines).get(series, 0))

    def list_pages(self, query):
        pages, token = [], ""
        while token is not None:
            path = f"/bucket?list-type=2&{query}&continuation-token={token}"
            listing = ElementTree.fromstring(self.send_request("GET", path)[1])
            entries = listing.iter("Contents")
            pages.append([(row.findtext("Key"), int(row.findtext("Size"))) for row in entries])
            token = listing.findtext("NextContinuationToken")
        return pages


@pytest.fixture(params=["alone", "gateway"])
def store(request, tmp_path):
    with contextlib.ExitStack() as stack:

        def start_server(option):
            command = [BUILD_DIRECTORY / "s3_model", option, "--latency-factor=0"]
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(process.terminate)
            return process.stdout.readline().decode().strip()

        if request.param == "alone":
            yield Store(start_server(f"--directory={tmp_path}"))
        else:
            backends = [start_server(f"--directory={tmp_path}") for _ in range(3)]
            yield Store(start_server("--backends=" + ",".join(backends)))


@pytest.mark.parametrize("byte_count", [100, 3 * MIB])
def test_ranges_copies_and_deletion(store, tmp_path, byte_count):
    content, path = random.Random(1).randbytes(byte_count), "/bucket/databases/1/log/a"
    assert store.send_request("PUT", path, b"replaced" * 1000)[0] == 200
    assert store.send_request("PUT", path, content)[0] == 200
    assert store.send_request("GET", path) == (200, content)
    for text, expected in {
        "3-9": content[3:10],
        "90-": content[90:],
        "-7": content[-7:],
        f"5-{2**61}": content[5:],
    }.items():
        assert store.send_request("GET", path, None, {"Range": f"bytes={text}"}) == (206, expected)
    assert store.send_request("GET", path, None, {"Range": f"bytes={byte_count}-"})[0] == 416
    assert store.send_request("PUT", path, b"", {"If-None-Match": "*"})[0] == 501
    assert store.send_request("PUT", "/bucket/b", None, {"x-amz-copy-source": path})[0] == 200
    assert store.send_request("DELETE", path)[0] == 204
    assert b"NoSuchKey" in store.send_request("GET", path)[1]
    assert store.send_request("HEAD", path) == (404, b"")
    assert store.send_request("GET", "/bucket/b") == (200, content)
    assert store.get_count("requests", "archive", "get") == 7
    assert store.get_count("uploaded_bytes", "archive", "put") == 8000 + byte_count
    store.send_request("DELETE", "/bucket/b")
    assert list(tmp_path.iterdir()) == []


def test_listing_pages_and_batched_deletion(store):
    keys = sorted(f"databases/{number % 7}/shards/{number}" for number in range(30))
    for key in keys:
        store.send_request("PUT", f"/bucket/{key}", key)
    store.send_request("PUT", "/other/databases/1/shards/1", "")
    entries = [(key, len(key)) for key in keys]
    assert store.list_pages("max-keys=15") == [entries[:15], entries[15:]]
    assert store.list_pages(f"prefix=databases/0/&start-after={keys[1]}") == [entries[2:5]]
    objects = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[3:])
    _, result = store.send_request("POST", "/bucket?delete", f"<Delete>{objects}</Delete>")
    assert [key.text for key in ElementTree.fromstring(result).iter("Key")] == keys[3:]
    assert store.list_pages("prefix=data") == [entries[:3]]
    assert (
        store.send_request("POST", "/bucket?delete", f"<Delete>{objects * 40}</Delete>")[0] == 400
    )


def test_multipart_upload_is_visible_when_it_is_complete(store, tmp_path):
    def upload_parts(parts):
        _, response = store.send_request("POST", "/bucket/a?uploads")
        path = "/bucket/a?uploadId=" + ElementTree.fromstring(response).findtext("UploadId")
        for number, part in reversed(list(enumerate(parts, 1))):
            assert store.send_request("PUT", f"{path}&partNumber={number}", part)[0] == 200
        return path

    def list_uploads():
        listing = ElementTree.fromstring(store.send_request("GET", "/bucket?prefix=a&uploads=")[1])
        return [
            f"/bucket/{upload.findtext('Key')}?uploadId={upload.findtext('UploadId')}"
            for upload in listing.iter("Upload")
        ]

    completion = "<CompleteMultipartUpload>{}</CompleteMultipartUpload>".format(
        "".join(f"<Part><PartNumber>{number}</PartNumber></Part>" for number in (1, 2))
    )
    path = upload_parts([bytes(MIB), b"the first part is too small"])
    assert store.send_request("POST", path, completion)[0] == 400
    assert list_uploads() == [path]
    assert store.send_request("DELETE", path)[0] == 204
    assert b"NoSuchUpload" in store.send_request("PUT", f"{path}&partNumber=1", "late")[1]
    assert list(tmp_path.iterdir()) == []

    parts = [random.Random(1).randbytes(5 * MIB), b"end"]
    path = upload_parts(parts)
    assert store.list_pages("") == [[]]
    assert store.send_request("POST", path, completion)[0] == 200
    assert list_uploads() == []
    assert store.list_pages("") == [[("a", 5 * MIB + 3)]]
    assert store.send_request("GET", "/bucket/a") == (200, b"".join(parts))
    assert store.send_request("GET", "/bucket/a", None, {"Range": "bytes=-5"}) == (
        206,
        parts[0][-2:] + b"end",
    )


def test_outages_and_the_rate_limit(store):
    assert store.change_settings(is_failing=True, unknown=1) == 400
    assert store.send_request("PUT", "/bucket/a", "1")[0] == 200
    store.change_settings(is_failing=True)
    assert store.send_request("PUT", "/bucket/a", "2")[0] == 503
    store.change_settings(is_failing=False, is_unresponsive=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        response = executor.submit(store.send_request, "GET", "/bucket/a")
        wait_until(lambda: store.get_count("requests", "other", "get") == 1, "the GET has arrived")
        assert not response.done()
        store.change_settings(is_unresponsive=False)
        assert response.result() == (200, b"1")
    # The token bucket holds one second's requests, which is less than one here.
    store.change_settings(latency_factor=0.01, max_writes_per_s=0.5)
    assert b"SlowDown" in store.send_request("PUT", "/bucket/a", "3")[1]
    assert store.send_request("GET", "/bucket/a") == (200, b"1")
    assert store.get_count("refused_requests", "other", "put") == 2
