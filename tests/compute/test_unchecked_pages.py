"""A page that is corrupt while the page repairs read it, and that is restored later."""

from types import SimpleNamespace

import psycopg2
import pytest

from tests.mount.mounting import Mount
from tests.mount.test_copy_of_repaired_page import replace_stored_bytes
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import list_objects

INTACT_BYTES, DAMAGED_BYTES = b"intact1", b"broken1"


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
    # The damaged block of the layer has only pages of these tables besides the sequence.
    padding = "create table {} as select generate_series(1, 20000)"
    compute.run_sql(padding.format("before"), f"create sequence s start {first_value}")
    compute.run_sql(padding.format("after"), "select nextval('s')", "alter sequence s start 2")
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


@open_bug("bug-restored-sequence-repeats-values")
def test_mount_repeats_no_value_of_a_restored_sequence(cluster, sequence, scratch_directory):
    lsn = cluster.show_database("db")["commit_lsn"]
    with Mount(
        SimpleNamespace(cluster=cluster, name="db"), f"--lsn={lsn}", scratch_directory
    ) as mount:
        mount.start()
        replace_in_layers(cluster, DAMAGED_BYTES, INTACT_BYTES)
        try:
            page = (mount.mount_point / sequence.path).read_bytes()
        except OSError:
            return
    offset = page.rindex(INTACT_BYTES) - 1
    value = int.from_bytes(page[offset : offset + 8], "little")
    check_promise(value >= sequence.last_value, f"{value=} is below {sequence.last_value=}")
