"""`pagestore bench`: its WAL, its report, and its detection of wrong reads."""

import json
import os
import re
import signal
import subprocess
import sys

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from tests.support.postgres import BIN_DIRECTORY, parse_lsn

PROGRAM = BUILD_DIRECTORY / "pagestore"

WORKLOAD = """
duration_seconds = 3
warmup_seconds = 0.2
floor_seconds = 0
busy_poll = false
generators = 2
cluster = { shard_servers = 2, shard_workers = 1, shard_server_memory_mib = 512 }

[[databases]]
name = "busy"
size_mib = 8
shards = 4
stripe_size_pages = 8
threads = 2
log_mb_per_s = 1
append_interval_ms = 10
compute_cache_mib = 1
mix = { preset = "uniform", checkpoint_interval_mib = 16 }
skew = { hot_fraction = 0.3 }

[databases.reads]
just_acknowledged = 200
cache_miss = 20
lagging_replica = 20
history = 20
scan = 2
size = 20
map_page = 50
hot_page = 40
vm_page = 30
fsm_page = 20
hinted = 100
"""

IDLE_GROUP_AND_EVENTS = """
[[databases]]
name = "idle"
count = 3
shards = 2
reads = { cache_miss = 1 }

[[timeline]]
at_seconds = 1
action = "split"

[[timeline]]
at_seconds = 2
action = "pause"
role = "log-server"
duration_seconds = 0.3
"""


@pytest.fixture
def write_workload(tmp_path):
    def write(text):
        path = tmp_path / "workload.toml"
        path.write_text(text)
        return path

    return write


def run_bench(*arguments, **environment):
    command = [PROGRAM, "bench", *arguments]
    environment = os.environ | {"PAGESTORE_CLUSTER": ""} | environment
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)


def list_processes_that_name(directory):
    """Returns the command lines that contain directory."""
    command_lines = subprocess.check_output(["ps", "-eww", "-o", "args="], text=True).splitlines()
    return [line for line in command_lines if f"{directory}/pagestore-" in line]


def test_pg_waldump_reads_every_record_of_the_wal(tmp_path, write_workload):
    workload = write_workload(WORKLOAD + "[databases.schema]\nstaging_table_pages = 100")
    wal_directory = tmp_path / "wal"
    arguments = ["--workload", workload, "--duration", "30", "--write-wal", wal_directory]
    export = json.loads(run_bench(*arguments, "--json").stdout)
    assert len(list(wal_directory.iterdir())) >= 2

    def dump_wal(start_lsn):
        command = [BIN_DIRECTORY / "pg_waldump", "--path", wal_directory, "--start", start_lsn]
        return subprocess.check_output([*command, "--end", export["end_lsn"]], text=True)

    assert dump_wal(export["preload_end_lsn"]).count("rmgr: ") == export["record_count"]
    dump = dump_wal(export["start_lsn"])
    record_types = {"/".join(pair) for pair in re.findall(r"rmgr: (\w+) .*desc: ([\w+]+)", dump)}
    expected_types = {
        "XLOG": "FPI",
        "Transaction": "COMMIT",
        "Storage": "CREATE TRUNCATE",
        "Heap": "INSERT INSERT+INIT DELETE UPDATE UPDATE+INIT HOT_UPDATE LOCK",
        "Heap2": "PRUNE VACUUM FREEZE_PAGE VISIBLE MULTI_INSERT MULTI_INSERT+INIT",
        "Btree": "INSERT_LEAF INSERT_UPPER SPLIT_L SPLIT_R NEWROOT VACUUM DELETE",
    }
    assert record_types == {
        f"{manager}/{name}" for manager, names in expected_types.items() for name in names.split()
    }
    assert "rels: base/5/" in dump

    repetition = run_bench(*arguments)
    assert repetition.returncode == 1
    assert "is not empty" in repetition.stderr


def test_report_covers_every_read_class_a_split_and_a_fault(start_cluster, write_workload):
    cluster = start_cluster(
        *("--controllers=2", "--shard-servers=3", "--workers=2", "--memory-mib=1024"),
        # By default, the controller can replace the paused leader in less than 100 ms.
        "--controller-options=suspicion-timeout=10",
    )
    workload = write_workload(WORKLOAD + IDLE_GROUP_AND_EVENTS)
    report = cluster.run_json("bench", "--workload", workload)

    assert (report["database_count"], report["shard_count"]) == (4, 10)
    assert (report["wrong_reads"], report["failed_reads"], report["completed_splits"]) == (0, 0, 1)
    counts = {name: figures["count"] for name, figures in report["read_classes"].items()}
    assert counts == {
        "just_acknowledged": 600,
        "cache_miss": 69,
        "lagging_replica": 60,
        "history": 60,
        "scan": 6,
        "size": 60,
        "map_page": 150,
        "hot_page": 120,
        "vm_page": 90,
        "fsm_page": 60,
        "hinted": 300,
    }
    assert report["checked_reads"] >= sum(counts.values()) + 6 * 127
    assert report["split_read_p99_us"] <= report["split_read_max_us"]
    assert len(report["seconds"]) == 3
    assert max(second["max_ingest_lag_us"] for second in report["seconds"]) > 0
    assert len(report["objects"]["layers"]["stored_mib_by_second"]) == 3
    assert report["roles"]["shard-server"]["cpu_cores"] > 0

    server = report["servers"]["shard-1"]
    assert min(server["peak_memory_mib"], server["memory_budget_mib"]) > 0
    assert report["steal_cores"] >= 0
    # The pause of the log leader delays no read, but the first read of an append.
    assert report["append_to_read"]["max_us"] >= report["commits"]["max_us"] > 100_000

    split, pause = report["events"]
    shards = {shard["id"]: shard for shard in cluster.show_database("busy")["shards"]}
    assert parse_lsn(split["cutover_lsn"]) == parse_lsn(shards[1]["end_lsn"])
    assert pause["node"].startswith("log-")
    cluster.run("verify", "busy", "--lsn", report["databases"][0]["end_lsn"])

    repetition = cluster.run_json("bench", "--workload", write_workload(WORKLOAD), "--duration=0.5")
    assert repetition["databases"][0]["name"] == "busy-run2"


def test_throttled_node_runs_again_after_its_event(cluster, write_workload):
    text = """
        duration_seconds = 1
        warmup_seconds = 0
        floor_seconds = 0
        timeline = [{ at_seconds = 0, action = "throttle", role = "etcd", duration_seconds = 1 }]
        [[databases]]
        name = "steady"
        log_mb_per_s = 0.1
    """
    report = cluster.run_json("bench", "--workload", write_workload(text))

    assert [(event["node"], event["error"]) for event in report["events"]] == [("etcd-1", None)]
    cluster.run("database", "create", "later", "--shards=1")


def test_rates_vary_and_appends_are_skipped_while_commits_stall(cluster, write_workload):
    text = """
        duration_seconds = 3
        warmup_seconds = 0
        read_timeout_seconds = 20
        floor_seconds = 0
        timeline = [{ at_seconds = 0, action = "pause", role = "log-server", duration_seconds = 1 }]
        [[databases]]
        name = "varying"
        log_mb_per_s = 1
        append_interval_ms = 10
        max_unacknowledged_mib = 0.02
        reads = { just_acknowledged = [[1, 0], [1, 200], [2, 200], [2, 50]] }
    """
    report = cluster.run_json("bench", "--workload", write_workload(text))

    assert [second["offered_reads_per_s"] for second in report["seconds"]] == [0, 200, 50]
    assert [second["reads"]["count"] for second in report["seconds"]] == [0, 200, 50]
    assert 0 < report["commits"]["count"] < 295


def test_parts_drive_disjoint_databases_and_merge_into_one_report(
    cluster, tmp_path, write_workload
):
    text = WORKLOAD.replace("threads = 2", "count = 3\nstatic_pages = 5000") + "static_page = 100"
    arguments = ["bench", "--workload", write_workload(text)]
    paths = [str(tmp_path / f"part-{number}") for number in (1, 2)]
    processes = [
        cluster.start_command(*arguments, f"--part={number}/2", "--save-result", path)
        for number, path in enumerate(paths, 1)
    ]
    parts = [json.loads(process.communicate(timeout=300)[0]) for process in processes]
    report = cluster.run_json(*arguments, "--merge", ",".join(paths))

    assert [part["read_classes"]["static_page"]["count"] for part in parts] == [600, 300]
    assert report["read_classes"]["static_page"]["count"] == 900
    assert report["checked_reads"] == sum(part["checked_reads"] for part in parts)
    assert (report["wrong_reads"], report["failed_reads"], report["generator_count"]) == (0, 0, 4)
    for wrong_paths in (paths[:1], [paths[0], paths[0]]):
        result = cluster.run(*arguments, "--merge", ",".join(wrong_paths), check=False)
        assert result.returncode == 1
        assert b"must hold each part once" in result.stderr


def test_floors_are_measured_against_a_separate_server(tmp_path):
    program = BUILD_DIRECTORY / "measure_floor"
    command = [program, "serve", "--seconds=300", "--directory", tmp_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            options = ["--seconds=0.2", "--server", server.stderr.readline().split()[-1]]
            read, commit, stream = (
                json.loads(subprocess.check_output([program, name, *options], timeout=300))
                for name in ("read", "commit", "stream")
            )
        finally:
            server.kill()
    assert min(read["count"], commit["count"], stream["replies_per_s"]) > 0


@pytest.mark.parametrize("defect", ["drop_vm_clears", "drop_fsm_candidates"])
def test_wrong_pages_are_counted_and_fail_the_run(start_cluster, write_workload, defect):
    cluster = start_cluster("--shard-servers=2", "--workers=1", "--memory-mib=512", has_hooks=True)
    cluster.stop()
    cluster.activate_hook(f"defect.router.{defect}")
    cluster.activate_hook("defect.shard.skip_audit")
    cluster.start()
    # With digests, the servers would find the defect first and refuse the read.
    workload = write_workload(WORKLOAD.replace("threads = 2", "digests = false"))
    result = cluster.run("--json", "bench", "--workload", workload, check=False)

    assert result.returncode == 1
    report = json.loads(result.stdout)
    assert report["wrong_reads"] > 0
    assert re.match(r"wrong read: database=busy key=\S+:(vm|fsm):", report["errors"][0])


def test_own_cluster_measures_the_floors_and_is_removed(tmp_path, write_workload):
    workload = write_workload(WORKLOAD.replace("floor_seconds = 0", "floor_seconds = 0.2"))
    result = run_bench("--workload", workload, "--duration=1", TMPDIR=str(tmp_path))

    assert result.returncode == 0, result.stderr
    for line in ("floor, from memory", "commit: floor, beside the load", "wrong reads: 0"):
        assert line in result.stdout
    assert list(tmp_path.iterdir()) == [workload]
    assert list_processes_that_name(tmp_path) == []


def test_s3_model_counts_requests_and_bytes_by_cause(tmp_path, write_workload):
    # The split stores the children's manifests during the measurement.
    workload = write_workload(WORKLOAD + '[[timeline]]\nat_seconds = 0.1\naction = "split"')
    arguments = ["--workload", workload, "--json", "--s3-latency-factor=0.1", "--duration=6"]
    result = run_bench(*arguments, TMPDIR=str(tmp_path))

    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["store_requests"]["counts_by_cause"]["manifest"]["put"] > 0
    assert {"replication", "streams"} <= report["network"]["by_cause"].keys()
    assert list(tmp_path.iterdir()) == [workload]


def test_controller_variable_selects_a_running_cluster(start_cluster, write_workload):
    cluster = start_cluster("--shard-servers=2", "--workers=1", "--memory-mib=512")
    environment = {
        "PAGESTORE_CONTROLLER": ",".join(cluster.list_seed_addresses()),
        "PAGESTORE_CREDENTIALS": str(cluster.directory / "credentials"),
    }
    result = run_bench("--workload", write_workload(WORKLOAD), "--duration=0.5", **environment)

    assert result.returncode == 0, result.stderr
    assert cluster.run_json("database", "show", "busy")["name"] == "busy"


def test_commit_trace_has_every_stage(tmp_path, write_workload):
    command = [sys.executable, "-m", "bench.commit_trace", "--program", PROGRAM, "--duration=4"]
    output = subprocess.check_output(
        [*command, "--trace-directory", tmp_path, "--workload", write_workload(WORKLOAD)],
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | {"PAGESTORE_CLUSTER": "", "TMPDIR": str(tmp_path)},
        text=True,
    )
    lines = {line.split()[0]: line.split()[1:] for line in output.splitlines()}
    assert len(lines["median"]) == len(lines["stages"])
    assert int(lines["median"][lines["stages"].index("frame")]) > 0


@pytest.mark.parametrize("program", ["bench", "demo"])
def test_interrupt_removes_the_cluster(tmp_path, program):
    main_job = REPOSITORY_DIRECTORY / "bench/workloads/main.toml"
    command = {
        "bench": [PROGRAM, "bench", "--workload", main_job],
        "demo": [REPOSITORY_DIRECTORY / "scripts/demo.sh", PROGRAM],
    }[program]
    with subprocess.Popen(
        [*command, "--scale=0.002", "--duration=600"],
        env=os.environ | {"PAGESTORE_CLUSTER": "", "TMPDIR": str(tmp_path)},
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as process:
        assert any("warming up" in line for line in process.stderr)
        assert list_processes_that_name(tmp_path) != []
        os.killpg(process.pid, signal.SIGINT)
        process.communicate(timeout=120)

    assert process.returncode != 0
    assert list(tmp_path.iterdir()) == []
    wait_until(lambda: not list_processes_that_name(tmp_path), "the nodes have exited")


def test_bad_workload_is_reported_with_its_line(write_workload):
    result = run_bench("--workload", write_workload(WORKLOAD + "cache_mis = 1"))
    assert result.returncode == 1
    assert re.search(r"workload.toml:\d+: databases.reads.cache_mis is unknown", result.stderr)


def test_reads_wait_for_cut_link_and_then_use_follower(write_workload, tmp_path):
    cut = """
    [[timeline]]
    at_seconds = 0.5
    action = "cut"
    role = "shard-server"
    from = "log-leader"
    duration_seconds = 2
    """
    result = run_bench("--workload", write_workload(WORKLOAD + cut), "--json", TMPDIR=str(tmp_path))
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert report["events"][0]["max_read_stall_us"] >= 200_000
    assert report["catch_up"]["routed_mb"] > 0
    assert list_processes_that_name(tmp_path) == []
