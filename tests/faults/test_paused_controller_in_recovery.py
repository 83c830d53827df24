"""A controller that is paused across `metadata recover` must delete nothing when it resumes."""

import contextlib
import fcntl
import json
import signal
import socket
import time

from pagestore import Client, parse_lsn

from tests.faults.recovering import SMALL_CLUSTER, append_pages, assert_pages_match, list_backups
from tests.support.cluster import wait_until
from tests.support.stored_objects import list_objects, parse_object_id
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


def replace_controller(cluster, collection_interval=0.5):
    """Returns the process and address of a controller that `metadata recover` does not stop."""
    template = cluster.get_node("controller-1")
    process = cluster.start_extra_node(
        template, "former", f"--collection-interval={collection_interval}"
    )
    path = cluster.directory / "logs/former.extra"
    (line,) = wait_until(
        lambda: [line for line in path.read_text().splitlines() if "node_started" in line],
        "the controller has started",
    )
    cluster.kill_node("controller-1")
    return process, json.loads(line)["fields"]["addresses"]


@contextlib.contextmanager
def pause_at_next_open(process, path):
    """After the block, sends SIGSTOP when process opens path. A file lease delays that call."""
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with path.open() as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "path is opened")
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
    signal.signal(signal.SIGIO, previous_handler)


def test_former_controller_deletes_no_recovered_layer(start_cluster, tmp_path):
    config_path = tmp_path / "shard-server.toml"
    config_path.write_text("compaction-fanout = 2\n")
    cluster = start_cluster(
        *SMALL_CLUSTER, "--memory-mib=256", "--plaintext", f"--shard-server-config={config_path}"
    )
    controller, address = replace_controller(cluster)

    def run_database_command(*arguments):
        return cluster.run_json(f"--controller={address}", "database", *arguments)

    # One shard stays idle, so the collector stores the round's first backup.
    run_database_command("create", "db", "--shards=2", "--stripe-size=100000", "--retention=0")
    with Client([address], None, 30) as client:
        database, wal = client.open_database("db"), WalGenerator()
        writer = database.open_writer()

        def append_new_pages(size_mib):
            for _ in range(size_mib):
                for _ in range(128):
                    wal.append_page_image(make_key(len(wal.pages)))
                writer.append(wal.take_chunk())

        def is_log_released():
            retention_lsn = parse_lsn(run_database_command("show", "db")["retention_lsn"])
            return retention_lsn >= wal.end_lsn and database.get_log_status().first_index > 1

        def has_replaced_saved_layers():
            append_new_pages(4)
            manifest = max(list_objects(cluster, "manifest"), key=parse_object_id).read_bytes()
            return all(path.name.encode() not in manifest for path in saved_layers)

        append_new_pages(18)
        wait_until(is_log_released, "the log is released")
        run_database_command("set-retention", "db", "--retention=86400")
        append_new_pages(1)
        time.sleep(6)  # The rounds that are due.
        saved_layers = list_objects(cluster, "layer")
        controller.send_signal(signal.SIGSTOP)  # Stands for the default collection-interval.
        wait_until(has_replaced_saved_layers, "a compaction has replaced the backup's layers")
        with pause_at_next_open(controller, *list_backups(cluster, "databases/1")):
            controller.send_signal(signal.SIGCONT)
            append_new_pages(5)

    etcd_port = int(cluster.get_node("etcd-1").address.split(":")[1])
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    config_path.write_text("")  # Stands for a compaction that takes longer than the next steps.
    with socket.create_server(("127.0.0.1", etcd_port)):  # The new etcd gets another address.
        cluster.run("metadata", "recover")
        controller.send_signal(signal.SIGCONT)
        time.sleep(2)
        controller.kill()
    for name in ("shard-1", "shard-2"):
        cluster.restart_node(name)
    with Client(cluster.list_seed_addresses(), None, 10) as client:
        assert count_wrong_pages(client.open_database("db"), wal.pages, wal.end_lsn) == 0


def test_delayed_backup_of_a_deletion_does_not_delete_a_recovered_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256", "--plaintext")
    controller, address = replace_controller(cluster, collection_interval=3600)
    database_command = (f"--controller={address}", "database")
    cluster.run(*database_command, "create", "db", "--shards=1")
    cluster.kill_node("log-1", "log-2", "log-3")  # They keep the log.
    (first_path,) = list_backups(cluster, "databases/1")
    with pause_at_next_open(controller, first_path):
        deletion = cluster.start_command(*database_command, "delete", "db", "--force")
    deletion.kill()

    def has_delayed_backup():
        paths = list_backups(cluster, "databases/1")
        return any(path != first_path and path.name.startswith("00000000-") for path in paths)

    etcd_port = int(cluster.get_node("etcd-1").address.split(":")[1])
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    with socket.create_server(("127.0.0.1", etcd_port)):  # The new etcd gets another address.
        cluster.run("metadata", "recover")
        controller.send_signal(signal.SIGCONT)
        # On a loaded machine, the controller can abandon the backup instead.
        deadline = time.monotonic() + 2
        while not has_delayed_backup() and time.monotonic() < deadline:
            time.sleep(0.05)
        controller.kill()
    wal = WalGenerator()
    append_pages(cluster, "db", wal)
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)
