"""A backup without a manifest that release 0.2.0 has imported, and whose log it has released."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import Cluster
from tests.support.stored_objects import flip_bit, list_objects

ARCHIVE = Path(__file__).parent / "fixtures/released-import/0.2.0.tar.zst"


@pytest.mark.parametrize("is_validated", [True, False])
def test_reads_do_not_need_the_control_page(tmp_path, is_validated):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    expected = json.loads((tmp_path / "expected.json").read_text())
    system_identifier = bytes.fromhex(expected["system_identifier"])
    with Cluster(tmp_path / "cluster") as cluster:

        def read_page(relation):
            options = [f"--relation={relation}", "--block=0"]
            return cluster.run("page", "get", "db", *options, check=False)

        if is_validated:
            cluster.start()
            assert b"intact row" in read_page(expected["relation"]).stdout
            cluster.kill_all_nodes()
        cluster.erase_disk("shard-1")
        for layer in list_objects(cluster, "layer"):
            if (offset := layer.read_bytes().find(system_identifier)) >= 0:
                flip_bit(layer, offset)
        cluster.start()
        if not is_validated:  # Only the lost page had the consistency point.
            assert b"pagestore database accept db" in read_page(expected["relation"]).stderr
            cluster.run("database", "accept", "db")
        assert b"corruption" in read_page("0/1/1").stderr
        result = read_page(expected["relation"])
        assert b"intact row" in result.stdout, result.stderr
