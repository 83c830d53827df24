"""Damage to layers with images that retention relies on, compared with stock recovery."""

import contextlib
import time

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import wait_until
from tests.support.open_bugs import BrokenPromiseError
from tests.support.postgres import format_lsn, get_import_options, parse_lsn
from tests.support.stored_objects import (
    flip_bit,
    list_objects,
    parse_object_id,
    run_scrub,
    wait_for_log_removal,
)

pytestmark = pytest.mark.expects_events("corruption_found", "corruption_repaired", "image_failed")

COPY_STATEMENT = "CREATE DATABASE copy TEMPLATE original STRATEGY FILE_COPY"
# A shard flushes at its idle timeout only after this much log.
FILLER_STATEMENT = "INSERT INTO filler SELECT generate_series(1, 10000)"


class RepairedDatabase(OracleDatabase):
    def __init__(self, cluster, server, backup_options):
        super().__init__(cluster, "db", Recording.start(server, *backup_options))
        self.server = server

    def append_all_wal(self):
        lsn = self.server.mark_lsn()
        self.append()
        return lsn

    def publish_all_wal(self):
        """Returns the LSN. `shard status` restarts the idle time, so the polls are far apart."""

        def is_published():
            time.sleep(3)
            replicas = self.run_json_command("shard", "status")["replicas"]
            if all(parse_lsn(replica["published_lsn"]) >= lsn for replica in replicas):
                return True
            self.server.run_sql(FILLER_STATEMENT)  # A flush by size can have left a short tail.
            self.append_all_wal()
            return False

        self.server.run_sql(FILLER_STATEMENT)
        lsn = self.append_all_wal()
        wait_until(is_published, "the idle shard has flushed", 180)
        return lsn

    def list_layers(self):
        return list_objects(self.cluster, "layer")

    def set_retention(self, seconds):
        self.run_command("database", "set-retention", f"--retention={seconds}")

    def get_retention_lsn(self):
        return parse_lsn(self.cluster.show_database(self.name)["retention_lsn"])

    def wait_for_retention_lsn(self, lsn):
        wait_until(
            lambda: self.get_retention_lsn() >= lsn,
            f"retention has passed lsn={format_lsn(lsn)}",
            180,
        )

    def lease_commit_lsn(self):
        lsn = self.get_commit_lsn()
        self.run_command("database", "lease", f"--lsn={format_lsn(lsn)}", "--duration=3000")
        return lsn

    def release_lease(self, lsn):
        self.run_command("database", "release-lease", f"--lsn={format_lsn(lsn)}")

    def assert_repair_from_log(self):
        report = run_scrub(self.cluster)
        assert report["unrepaired_count"] == 0, report
        assert "log" in [finding["repaired_from"] for finding in report["findings"]], report

    def remove_layer(self, layer):
        layer.unlink()
        self.cluster.restart_node("shard-1")  # Drops open descriptors and cached pages.
        with contextlib.suppress(RuntimeError):  # Waits for the shard, but not for a slow repair.
            self.get_page("1663/5/1259", "main", 0, self.get_commit_lsn())


def get_size(path):
    return path.stat().st_size


@pytest.fixture
def server(start_server):
    server = start_server({"autovacuum": "off"})
    server.run_sql("CREATE TABLE filler (id int)")
    return server


@pytest.fixture
def import_server(start_cluster, server):
    def run_import(
        shard_count=1, shard_options="idle-timeout=1", memory_mib=512, backup_options=()
    ):
        cluster = start_cluster(
            *("--controllers=1", "--shard-servers=1", "--workers=1", f"--memory-mib={memory_mib}"),
            f"--shard-server-options=compaction-fanout=32,{shard_options}",
            "--controller-options=collection-interval=1",
            has_hooks=True,
        )
        database = RepairedDatabase(cluster, server, backup_options)
        import_options = get_import_options(database.recording.backup_directory)
        database.run_command("database", "create", f"--shards={shard_count}", *import_options)
        return database

    return run_import


def create_original_database(server, page_count):
    server.run_sql("CREATE DATABASE original")
    server.run_sql(
        "CREATE TABLE t (id int, body text) WITH (fillfactor = 10); INSERT INTO t "
        f"SELECT g, repeat(md5(g::text), 20) FROM generate_series(1, {page_count}) g; VACUUM t",
        "original",
    )


def test_repair_keeps_ordinary_image_that_is_the_base_of_a_copied_key(
    server, import_server, create_client
):
    create_original_database(server, 1000)
    database = import_server()
    database.cluster.activate_hook("hold.storage.compaction")
    server.run_sql(COPY_STATEMENT)
    database.publish_all_wal()
    earlier_layers = database.list_layers()
    log = create_client(database.cluster).open_database("db")
    # A change of the log's leader would archive the layer's range, and so permit its release.
    database.cluster.activate_hook("hold.retention.backup")
    start_index = log.get_log_status().commit_position.index
    server.run_sql("DELETE FROM t WHERE id <= 300", "copy")  # An image follows 256 changes.
    database.publish_all_wal()
    layer = max(database.list_layers() - earlier_layers, key=get_size)
    lsn = database.append_all_wal()
    database.set_retention(0)
    database.wait_for_retention_lsn(lsn)
    database.set_retention(86400)
    lsn = database.append_all_wal()

    database.remove_layer(layer)
    assert log.get_log_status().first_index <= start_index
    database.assert_repair_from_log()
    database.compare_with_recovery(lsn)


def test_repair_during_materialization_keeps_copied_pages(server, import_server):
    create_original_database(server, 60000)
    database = import_server(memory_mib=128)  # Gives many layers of images.
    cluster = database.cluster
    server.run_sql(COPY_STATEMENT)
    lsn = database.publish_all_wal()
    cluster.activate_hook("hold.storage.compaction")
    earlier_layers = database.list_layers()
    database.lease_commit_lsn()
    database.set_retention(0)

    def find_published_layer():
        layers = sorted(database.list_layers() - earlier_layers, key=parse_object_id)
        if len(layers) < 3:
            return None
        manifest_ids = map(parse_object_id, list_objects(cluster, "manifest"))
        later_count = sum(manifest_id > parse_object_id(layers[2]) for manifest_id in manifest_ids)
        return (later_count >= 2 or database.get_retention_lsn() >= lsn) and layers[2]

    layer = wait_until(find_published_layer, "a layer of images is published", 180)
    with cluster.hold_at_hook("hold.storage.flush"):
        flip_bit(layer, 2000)
        database.assert_repair_from_log()
    cluster.deactivate_hook("hold.storage.compaction")
    database.wait_for_retention_lsn(lsn)
    database.set_retention(86400)
    cluster.restart_node("shard-1")
    database.compare_with_recovery(database.append_all_wal())


def test_repair_keeps_fsm_images_of_retention(server, import_server):
    insert_statement = "INSERT INTO t SELECT g, repeat('x', 200) FROM generate_series(1, {}) g;"
    server.run_sql("CREATE TABLE t (id int, body text)")
    database = import_server()
    # A window of 0 and two leases position the retention LSN.
    database.append_all_wal()
    first_lease_lsn = database.lease_commit_lsn()
    database.set_retention(0)
    # Inserts set FSM slots, and full-page images then make their history obsolete.
    server.run_sql(insert_statement.format(80000) + "CHECKPOINT; DELETE FROM t WHERE id % 30 = 0")
    database.publish_all_wal()
    second_lease_lsn = database.lease_commit_lsn()
    expired_layers = database.list_layers()
    server.run_sql("CREATE TABLE u AS SELECT repeat('y', 900) FROM generate_series(1, 40000)")
    database.publish_all_wal()
    earlier_layers = database.list_layers()
    server.run_sql("INSERT INTO u VALUES ('z')")
    lsn = database.append_all_wal()
    database.release_lease(first_lease_lsn)
    database.wait_for_retention_lsn(second_lease_lsn)
    wait_until(lambda: not expired_layers & database.list_layers(), "history is compacted", 180)

    database.remove_layer(min(database.list_layers() - earlier_layers, key=get_size))
    database.assert_repair_from_log()
    database.compare_with_recovery(lsn)
    server.run_sql(insert_statement.format(99))
    lsn = database.append_all_wal()
    for lease in database.run_json_command("database", "retention")["leases"]:
        if not lease["holder"]:  # Those of commands expire by themselves.
            database.release_lease(parse_lsn(lease["lsn"]))
    database.wait_for_retention_lsn(lsn)


def test_layer_after_expired_database_copy_is_repaired(server, import_server):
    database = import_server()
    database.cluster.activate_hook("hold.storage.compaction")
    database.set_retention(0)
    server.run_sql("CREATE DATABASE other STRATEGY FILE_COPY")
    database.wait_for_retention_lsn(database.append_all_wal())
    database.set_retention(86400)
    earlier_layers = database.list_layers()
    server.run_sql("CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 20000) g")
    lsn = database.publish_all_wal()

    layer = max(database.list_layers() - earlier_layers, key=get_size)
    flip_bit(layer, get_size(layer) // 2)
    database.assert_repair_from_log()
    database.compare_with_recovery(lsn)


@pytest.mark.parametrize("backup_options", [[], ["--no-manifest"]], ids=["manifest", "no_manifest"])
def test_lost_control_page_fails_no_other_page(
    server, import_server, create_client, backup_options
):
    server.run_sql("CREATE TABLE t AS SELECT repeat('x', 900) FROM generate_series(1, 60000)")
    database = import_server(
        shard_count=8, shard_options="layer-compression=none", backup_options=backup_options
    )
    cluster = database.cluster
    cluster.activate_hook("hold.storage.compaction")
    database.set_retention(0)
    server.run_sql("CHECKPOINT")
    database.wait_for_retention_lsn(database.append_all_wal())
    log = create_client(cluster).open_database("db")
    last_change_index = log.get_log_status().commit_position.index
    for _ in range(2):  # Enough log for the release of the last change to the control page.
        server.run_sql(
            "SELECT pg_logical_emit_message(false, '', repeat('x', 100000)) "
            "FROM generate_series(1, 400)"
        )
        database.wait_for_retention_lsn(database.append_all_wal())

    wait_until(
        lambda: log.get_log_status().first_index > last_change_index,
        "the log has released the import",
    )
    wait_for_log_removal(cluster, log.get_log_status().first_index)
    history = database.run_json_command("page", "explain", "--relation=0/1/1", "--block=0")
    layer = cluster.directory / "objects" / history["versions"][0]["source"]
    cluster.kill_node("shard-1")
    system_identifier = (server.data_directory / "global/pg_control").read_bytes()[:8]
    flip_bit(layer, layer.read_bytes().index(system_identifier))
    cluster.start_node("shard-1")

    lsn = database.get_commit_lsn()
    for database_oid in (1, 5):
        for number in (1247, 1249, 1255, 1259, 2608, 2609, 2610, 2615, 2617, 2618):
            try:
                database.get_page(f"1663/{database_oid}/{number}", "main", 0, lsn)
            except RuntimeError as error:
                raise BrokenPromiseError(f"an intact page is refused: {error}") from error
    with pytest.raises(RuntimeError, match="corruption"):
        database.get_page("0/1/1", "main", 0, lsn)
