"""The readable range of a database that release 0.2.0 has imported."""

import json
import subprocess
from pathlib import Path

from pagestore import Relation

from tests.faults import actions
from tests.support.cluster import Cluster, wait_until
from tests.support.wal_generator import make_key

ARCHIVE = Path(__file__).parent / "fixtures/released-import/0.2.0.tar.zst"
CONTROL_KEY = make_key(0, Relation(0, 1, 1))
TABLE_KEY = make_key(0, Relation(1663, 5, 16384))


def test_first_read_does_not_need_control_page_shard(tmp_path, create_client):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    layout_path = tmp_path / "cluster/cluster.json"
    layout = json.loads(layout_path.read_text())
    node = layout["nodes"][-1]
    layout["nodes"].append(node | {"name": "shard-2", "first_port": node["first_port"] + 2})
    layout["arguments_by_role"]["controller"].append("--shard-failover-delay=600")
    layout_path.write_text(json.dumps(layout))
    with Cluster(tmp_path / "cluster") as cluster:

        def list_replicas(shard_id):
            shards = cluster.show_database("db")["shards"]
            return next(shard["replicas"] for shard in shards if shard["id"] == shard_id)

        cluster.start()
        actions.wait_until_servers_are_up(cluster)
        database = create_client(cluster).open_database("db")
        lsn, shard_map = database.get_commit_lsn(), database.get_route().map
        shard_id = shard_map.find_owner(CONTROL_KEY, lsn).id
        assert shard_map.find_owner(TABLE_KEY, lsn).id != shard_id
        cluster.run("shard", "migrate", "db", f"--shard={shard_id}", "--to=shard-2")
        wait_until(lambda: list_replicas(shard_id) == ["shard-2"], "the source has left")
        assert database.get_page(TABLE_KEY, lsn).is_present  # Awaits the validation.
        cluster.stop()
        cluster.start()
        actions.wait_until_servers_are_up(cluster)
        database = create_client(cluster, 5).open_database("db")
        cluster.kill_node("controller-1", "shard-2")

        page = database.get_page(TABLE_KEY, lsn)
        assert page.is_present
