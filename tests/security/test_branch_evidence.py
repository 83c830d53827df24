"""Evidence in a branch's own log takes no page from its parent or its siblings."""

import json
import struct

import pytest
from pagestore import PagestoreError

from tests.support.wal_generator import PAGE_SIZE, WalGenerator, make_key, pack_relation

pytestmark = pytest.mark.expects_events("corruption_found", "image_failed", "finding_not_shared")


def append_hint_image(wal, key, image):
    reference = struct.pack("<BBHHHB", 0, 0x10, 0, PAGE_SIZE, 0, 2)
    reference += pack_relation(key.relation) + struct.pack("<I", key.block)
    wal.append_record(0, 0xA0, reference + image)


def test_false_image_in_a_branch_quarantines_only_it_and_its_descendants(secured, create_client):
    cluster, key, wal = secured.cluster, make_key(0), WalGenerator()
    client = create_client(cluster, retry_seconds=60)
    wal.append_page_image(key)
    wal.append_page_delta(key)
    lsn, page = client.open_database("a").open_writer().append(wal.take_chunk()), wal.pages[key]
    for name, parent_name in (("child", "a"), ("sibling", "a"), ("grandchild", "child")):
        cluster.run("database", "branch", name, f"--from={parent_name}")

    append_hint_image(wal, key, page[:4000] + b"mismatch" + page[4008:])
    child = client.open_database("child")
    child.get_page(key, child.open_writer().append(wal.take_chunk()))
    for name in ("child", "grandchild"):
        with pytest.raises(PagestoreError, match=r"^corruption.*evidence=hint_image"):
            client.open_database(name).get_page(key, lsn)
    for name in ("a", "sibling"):
        assert client.open_database(name).get_page(key, lsn).content == page

    metrics = cluster.read_metrics("controller-1")
    assert metrics["pagestore_controller_unshared_findings_total"] == 2
    cluster.restart_node("controller-1")
    (finding,) = json.loads(cluster.run("--json", "scrub", "a", check=False).stdout)["findings"]
    assert "pagestore verify" in finding["cause"]

    cluster.run("database", "delete", "child", "--force")
    cluster.restart_node("shard-1")  # The grandchild reports its quarantine again.
    with pytest.raises(PagestoreError, match=r"^corruption.*evidence=hint_image"):
        client.open_database("grandchild").get_page(key, lsn)
    assert client.open_database("a").get_page(key, lsn).content == page
    cluster.run("scrub", "a")
