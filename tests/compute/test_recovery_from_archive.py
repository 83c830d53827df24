"""`metadata recover --from-archive`, checked by PostgreSQL itself."""

import contextlib
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.postgres import parse_lsn

INSERT = "INSERT INTO item SELECT {}, repeat(md5(g::text), 30) FROM generate_series(1, 500) g"
COUNT_BATCHES = "SELECT batch, count(*) FROM item GROUP BY 1 ORDER BY 1"
RECOVER = ("metadata", "recover", "--force", "--from-archive")


def list_archive(cluster, name="db"):
    pattern = f"objects/databases/{cluster.show_database(name)['id']}/log/*/[0-9a-f]*"
    return sorted(path for path in cluster.directory.glob(pattern) if len(path.name) == 50)


def write_until_all_nodes_are_killed(cluster, compute, object_count, first_batch=0):
    """Returns the archive, and an LSN at or above the commit of each acknowledged batch."""
    lsns = []

    def write_batches():
        with contextlib.suppress(Exception), compute.open_session() as session:
            for batch in itertools.count(first_batch):
                session.run_sql(INSERT.format(batch))
                lsns.append(parse_lsn(session.run_sql("SELECT pg_current_wal_flush_lsn()")[0][0]))

    compute.run_sql("CREATE TABLE IF NOT EXISTS item (batch int, body text, UNIQUE (batch, body))")
    old_paths = set(list_archive(cluster))
    with ThreadPoolExecutor() as executor:
        executor.submit(write_batches)
        try:
            wait_until(
                lambda: len(set(list_archive(cluster)) - old_paths) >= object_count,
                "an archive",
                180,
            )
            directory = list_archive(cluster)[0].parents[1]
            cluster.kill_all_nodes()
        finally:
            compute.kill()
    return sorted(path for path in directory.glob("*/*") if len(path.name) == 50), lsns


def erase_all_disks(cluster):
    for node in cluster.list_nodes():
        cluster.erase_disk(node.name)


def recover_database(cluster):
    return next(entry for entry in cluster.run_json(*RECOVER)["databases"] if entry["name"] == "db")


def get_last_lsn(archive_path):
    return int(archive_path.name.split("-")[2], 16)


def check_batches(compute, lsns, archive_lsn, first_batch=0):
    """Returns the number of batches."""
    batches = compute.run_sql(COUNT_BATCHES)
    assert batches == [(batch, 500) for batch in range(len(batches))]
    assert len(batches) - first_batch - sum(lsn <= archive_lsn for lsn in lsns) in (0, 1)
    compute.check_relations()
    return len(batches)


def test_postgres_runs_after_all_disks_are_erased_twice(cluster, create_database, start_compute):
    create_database()
    compute = start_compute()
    batch_count = 0
    for has_layers in (False, True):
        if has_layers:
            cluster.run("shard", "split", "db", "--shard=1")
            cluster.run("database", "branch", "idle", "--from=db")  # Every shard publishes.
            cluster.run("database", "set-retention", "db", "--retention=7200")  # Saves a backup.
        start_time = datetime.now(UTC)
        archive, lsns = write_until_all_nodes_are_killed(cluster, compute, 2, batch_count)
        erase_all_disks(cluster)
        report = recover_database(cluster)
        archive_lsn = parse_lsn(report["archive_lsn"])
        assert (archive_lsn, report["warning"]) == (max(map(get_last_lsn, archive)), "")
        assert start_time < datetime.fromisoformat(report["last_commit_time"]) < datetime.now(UTC)
        assert list_archive(cluster)[0].name.startswith(f"{1 + has_layers:016x}")
        compute = start_compute()
        idle_count, batch_count = (
            batch_count,
            check_batches(compute, lsns, archive_lsn, batch_count),
        )
    for database in cluster.run_json("database", "list")["databases"]:
        if "-lost-" in database["name"]:
            cluster.run("database", "delete", database["name"], "--force")
    compute.stop()
    scrub = cluster.run("scrub", "--rate-mib=1000", check=False)
    assert scrub.returncode == 0, scrub.stdout.decode()
    cluster.run("verify", "db")
    with Compute(cluster, "idle", compute.directory.with_name("idle")) as branch:
        branch.start()
        assert len(branch.run_sql(COUNT_BATCHES)) == idle_count


def test_incomplete_copy_of_the_store_ends_at_its_gap_or_names_it(
    cluster, create_database, start_compute
):
    create_database()
    archive, lsns = write_until_all_nodes_are_killed(cluster, start_compute(), 4)
    first_content = archive[0].read_bytes()
    archive[0].unlink()
    archive[-2].unlink()
    shutil.rmtree(archive[0].parents[2] / "shards", ignore_errors=True)
    erase_all_disks(cluster)
    result = cluster.run(*RECOVER, check=False)
    assert result.returncode == 1 and b"its archive lacks index=1" in result.stdout

    archive[0].write_bytes(first_content)
    report = recover_database(cluster)
    assert parse_lsn(report["archive_lsn"]) == get_last_lsn(archive[-3])
    assert f"lacks index={int(archive[-2].name[:16], 16)}" in report["warning"]
    check_batches(start_compute(), lsns, get_last_lsn(archive[-3]))


def test_returning_log_disks_do_not_join_the_new_history(
    cluster, create_database, start_compute, tmp_path
):
    create_database()
    _, lsns = write_until_all_nodes_are_killed(cluster, start_compute(), 2)
    directory = cluster.get_node("log-1").data_directory
    shutil.copytree(directory, tmp_path / "disk")
    cluster.erase_disk("log-1")
    cluster.erase_disk("log-2")
    archive_lsn = parse_lsn(recover_database(cluster)["archive_lsn"])
    compute = start_compute()
    batch_count = check_batches(compute, lsns, archive_lsn)
    compute.run_sql(INSERT.format(-1))
    compute.kill()

    cluster.erase_disk("log-1")
    shutil.copytree(tmp_path / "disk", directory, dirs_exist_ok=True)
    cluster.start_node("log-1")
    cluster.run("node", "wait", "log-1", "--timeout=5", check=False)
    assert start_compute().run_sql(COUNT_BATCHES) == [
        (batch, 500) for batch in range(-1, batch_count)
    ]
