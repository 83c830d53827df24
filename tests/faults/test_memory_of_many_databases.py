"""The memory that many stores or logs of one worker take together."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from pagestore import parse_lsn

from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio, wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator, make_key


def check_memory_ratio(pid):
    ratio = read_peak_memory_ratio(pid)
    check_promise(ratio <= MEMORY_CAP_FACTOR, f"the peak memory is {ratio:.2f} times the budget")


def monitor_memory_ratio(pid, duration_seconds):
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: read_peak_memory_ratio(pid) > MEMORY_CAP_FACTOR,
            "the server exceeds its memory cap",
            duration_seconds,
        )
    check_memory_ratio(pid)


def test_expiry_of_a_database_copy_fits_the_budget(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=128", has_hooks=True)
    cluster.run("database", "create", "db", "--shards=8", "--stripe-size=32")
    writer, wal = create_client(cluster, 120).open_database("db").open_writer(), WalGenerator()
    for block in range(6000):
        wal.append_page_image(make_key(block))
        if block % 50 == 49:
            writer.append(wal.take_chunk())
    wal.append_database_copy(5, 6)
    wal.append_page_delta(make_key(0))
    lsn = writer.append(wal.take_chunk())
    names = ["db", *(f"branch-{index}" for index in range(15))]
    for name in names[1:]:
        cluster.run("database", "branch", name, "--from=db")
    pid = cluster.get_node("shard-1").pid
    check_memory_ratio(pid)

    with cluster.hold_at_hook("hold.storage.flush"):  # Stands for a slow object store.
        for name in names:
            cluster.run("database", "set-retention", name, "--retention=1")
        cluster.wait_for_hook("hold.storage.flush")
        monitor_memory_ratio(pid, 30)

    def has_expired():
        check_memory_ratio(pid)
        return all(parse_lsn(cluster.show_database(name)["retention_lsn"]) >= lsn for name in names)

    wait_until(has_expired, "retention has passed the copy", 180)
    check_memory_ratio(pid)


def test_uncommitted_entries_of_many_logs_fit_the_budget(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=176")
    names = [f"db-{index}" for index in range(240)]
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(lambda name: cluster.run("database", "create", name, "--shards=1"), names)
        )
    client, wal = create_client(cluster, 120), WalGenerator()
    first_chunk, second_chunk = wal.make_chunk(1), wal.make_chunk(360)
    databases = [client.open_database(name) for name in names]
    leader_names = [database.get_route().log.leader_name for database in databases]
    leader_name = max(leader_names, key=leader_names.count)
    writers = []
    for database, name in zip(databases, leader_names, strict=True):
        if name == leader_name:
            writers.append(database.open_writer())
            database.get_page(make_key(0), writers[-1].append(first_chunk))
    pid = cluster.get_node(leader_name).pid
    follower_names = {"log-1", "log-2", "log-3"} - {leader_name}
    check_memory_ratio(pid)

    with ThreadPoolExecutor(len(writers)) as executor:
        cluster.pause_node(*follower_names)
        try:
            futures = []
            for writer in writers:
                futures.append(executor.submit(writer.append, second_chunk))
                time.sleep(0.02)
            monitor_memory_ratio(pid, 20)
        finally:
            cluster.resume_node(*follower_names)
        assert all(future.result() == wal.end_lsn for future in futures)
    check_memory_ratio(pid)


@open_bug("bug-large-appends-of-many-databases-exceed-budget")
def test_large_appends_of_many_databases_fit_the_budget(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=128", has_hooks=True)
    client, wal, writers = create_client(cluster, 120), WalGenerator(), []
    first_chunk, second_chunk = wal.make_chunk(1), wal.make_chunk(1800)
    for index in range(16):
        cluster.run("database", "create", f"db-{index}", "--shards=1")
        database = client.open_database(f"db-{index}")
        writers.append(database.open_writer())
        database.get_page(make_key(0), writers[-1].append(first_chunk))

    with cluster.hold_at_hook("hold.storage.flush"):  # Stands for a slow disk.
        for writer in writers:
            writer.append(second_chunk)
        monitor_memory_ratio(cluster.get_node("shard-1").pid, 60)
