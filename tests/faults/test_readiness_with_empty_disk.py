"""`/health/ready` of a log server with a replaced disk waits until it counts in its quorums."""

import contextlib
import time

from tests.faults.recovering import create_loaded_database, read_command_lines, run_process
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS


def get_checks(client):
    with contextlib.suppress(OSError):
        return client.send("GET", "/health/ready").parse_json().get("checks", {})
    return {}


def wait_for_readiness(client):
    wait_until(lambda: set(get_checks(client).values()) == {"ok"}, "the server is ready")


def test_log_survives_disk_replacements_one_at_a_time(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    command_lines = read_command_lines(cluster)
    clients = {name: HttpClient.connect(cluster, name) for name in ("log-1", "log-2")}
    with contextlib.ExitStack() as stack:
        for name, client in clients.items():
            cluster.erase_disk(name)
            stack.enter_context(run_process(command_lines[name]))
            wait_for_readiness(client)
        writer = create_client(cluster).open_database("db").open_writer()
        assert writer.append(wal.make_chunk()) == wal.end_lsn


def test_empty_disk_with_fewer_workers_is_not_ready(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256", "--log-workers=2")
    create_loaded_database(cluster, "first")
    create_loaded_database(cluster, "db")  # On worker 1.
    cluster.run("database", "delete", "first", "--force")
    command_line, client = (
        read_command_lines(cluster)["log-1"],
        HttpClient.connect(cluster, "log-1"),
    )
    controller_command_line = read_command_lines(cluster)["controller-1"]
    port = int(cluster.get_node("log-1").address.split(":")[1]) + 1  # Keeps the HTTP port.
    command_line = [word for word in command_line if not word.startswith(("--workers", "--listen"))]
    cluster.kill_node("controller-1")
    cluster.erase_disk("log-1")
    with run_process([*command_line, "--workers=1", f"--listen=127.0.0.1:{port}"]):
        wait_until(lambda: get_checks(client).get("workers") == "ok", "the workers start")
        for _ in range(30):
            assert client.send("GET", "/health/ready").status == 503
            time.sleep(0.1)
        with run_process(controller_command_line):
            wait_for_readiness(client)


def test_server_with_an_empty_disk_is_not_ready_while_no_controller_is_active(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256")
    create_loaded_database(cluster, "db")
    command_lines, client = read_command_lines(cluster), HttpClient.connect(cluster, "log-1")
    cluster.kill_node("controller-1")
    cluster.erase_disk("log-1")
    with run_process(command_lines["log-1"]):
        wait_until(lambda: get_checks(client).get("workers") == "ok", "the workers start")
        for _ in range(50):
            assert client.send("GET", "/health/ready").status == 503
            time.sleep(0.1)
        with run_process(command_lines["controller-1"]):
            wait_for_readiness(client)
