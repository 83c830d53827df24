"""A page that is corrupt while the page repairs read it, and that is restored later."""

import shutil
from types import SimpleNamespace

import psycopg2
import pytest

from tests.mount.mounting import Mount
from tests.mount.test_copy_of_repaired_page import replace_stored_bytes
from tests.support.cluster import wait_until
from tests.support.stored_objects import list_objects

pytestmark = pytest.mark.expects_events(
    "corruption_found", "corruption_repaired", "image_failed", "page_not_checked"
)

INTACT_BYTES, DAMAGED_BYTES = b"intact1", b"broken1"
# The damaged block of the layer has only pages of these tables besides the sequence.
PADDING = "create table {} as select generate_series(1, 20000)"


@pytest.fixture
def cluster(start_cluster):
    sizes = ("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512")
    return start_cluster(*sizes, "--shard-server-options=layer-compression=none")


def replace_in_layers(cluster, original, replacement):
    assert any(original in path.read_bytes() for path in list_objects(cluster, "layer"))
    replace_stored_bytes(cluster, original, replacement)
    cluster.erase_disk("shard-1")
    cluster.start()


def damage_marked_page(cluster):
    # No log can repair the layers that a branch has inherited from a deleted parent.
    cluster.run("database", "branch", "copy", "--from=db")
    cluster.run("database", "delete", "db", "--force")
    cluster.run("database", "rename", "copy", "db")
    wait_until(
        lambda: not list(cluster.directory.glob("objects/databases/1/log/*/*")),
        "the parent's archive is erased",
    )
    replace_in_layers(cluster, INTACT_BYTES, DAMAGED_BYTES)


@pytest.fixture
def sequence(cluster, create_database, start_compute):
    """The sequence s, whose last values are not logged, and whose stored page is damaged."""
    create_database()
    compute = start_compute(autovacuum="off")
    first_value = int.from_bytes(b"\0" + INTACT_BYTES, "little")
    compute.run_sql(PADDING.format("before"), f"create sequence s start {first_value}")
    compute.run_sql(PADDING.format("after"), "select nextval('s')", "alter sequence s start 2")
    ((last_value, path),) = compute.run_sql(
        "select max(nextval('s')), pg_relation_filepath('s') from generate_series(1, 10)"
    )
    compute.stop()
    damage_marked_page(cluster)
    return SimpleNamespace(last_value=last_value, path=path)


def test_compute_repeats_no_value_of_a_restored_sequence(cluster, sequence, start_compute):
    compute = start_compute(autovacuum="off")
    assert "page_not_checked" in compute.read_log()
    replace_in_layers(cluster, DAMAGED_BYTES, INTACT_BYTES)
    with pytest.raises(psycopg2.OperationalError, match="could not read block"):
        compute.run_sql("select nextval('s')")
    assert "restart the compute" in compute.read_log()
    compute.stop()
    assert start_compute().run_sql("select nextval('s')")[0][0] > sequence.last_value


def test_restore_ignores_the_page_of_a_dropped_sequence(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    compute = start_compute(autovacuum="off")
    value = int.from_bytes(b"\0" + INTACT_BYTES, "little")
    compute.run_sql("create sequence s", f"select setval('s', {value})")
    ((number,),) = compute.run_sql("select pg_relation_filenode('s')")
    compute.run_sql("drop sequence s")
    compute.stop()
    damage_marked_page(cluster)
    output_option = f"--output-directory={scratch_directory / 'restored'}"
    result = cluster.run("restore", "db", output_option, check=False)
    # The damaged block of the layer can also have a key that the restore needs.
    assert result.returncode == 0 or b"corruption" in result.stderr
    assert f"/{number}:main:0".encode() not in result.stderr


def test_mount_repeats_no_value_of_a_restored_sequence(cluster, sequence, scratch_directory):
    lsn = cluster.show_database("db")["commit_lsn"]
    with Mount(
        SimpleNamespace(cluster=cluster, name="db"), f"--lsn={lsn}", scratch_directory
    ) as mount:
        mount.start()
        replace_in_layers(cluster, DAMAGED_BYTES, INTACT_BYTES)
        for _ in range(2):
            with pytest.raises(OSError, match="Input/output error"):
                (mount.mount_point / sequence.path).read_bytes()
            assert "create a new overlay" in mount.log_path.read_text()
            mount.stop()
            mount.start()
        mount.stop()
        shutil.rmtree(mount.overlay_directory)
        mount.start()
        page = (mount.mount_point / sequence.path).read_bytes()
    offset = page.rindex(INTACT_BYTES) - 1
    assert int.from_bytes(page[offset : offset + 8], "little") >= sequence.last_value


def test_next_mount_reads_a_restored_page_that_needs_no_repair(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    compute = start_compute(autovacuum="off")
    value = int.from_bytes(b"\0" + INTACT_BYTES, "little")
    compute.run_sql(PADDING.format("before"), "create sequence s")
    compute.run_sql(PADDING.format("after"), f"select setval('s', {value})")
    ((path,),) = compute.run_sql("select pg_relation_filepath('s')")
    compute.stop()
    damage_marked_page(cluster)
    database = SimpleNamespace(cluster=cluster, name="db")
    with Mount(database, "--read-timeout=30", scratch_directory) as mount:
        mount.start()
        assert "page_not_checked" in mount.log_path.read_text()
        mount.stop()
        replace_in_layers(cluster, DAMAGED_BYTES, INTACT_BYTES)
        mount.start()
        assert INTACT_BYTES in (mount.mount_point / path).read_bytes()
