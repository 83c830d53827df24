"""The evidence in stock WAL: it never contradicts a correct replay, and detects planted bugs."""

import json

import pytest

from tests.oracle import random_workload
from tests.oracle.recording import Recording, run_workloads

CHECKSUMS = ("--data-checksums",)
# The settings, the options of initdb and the source of evidence that they add.
CONFIGURATIONS = {
    "defaults": ({}, (), "previous_lsn"),
    "checksums": ({"wal_compression": "pglz"}, CHECKSUMS, "hint_image"),
    "wal_log_hints": ({"wal_log_hints": "on", "autovacuum": "on"}, (), "hint_image"),
    "consistency_checking": (
        {"wal_consistency_checking": "all", "wal_compression": "lz4"},
        CHECKSUMS,
        "verification_image",
    ),
}


def measure_detection(server, recording, *options):
    server.mark_lsn()
    server.stop()
    report = recording.measure_detection(*options)
    print(json.dumps(report))
    return report


def count_detections(report, source):
    return sum(counts["counts_by_source"].get(source, 0) for counts in report["defects"].values())


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_every_resource_manager_raises_no_false_alarm(start_server, name):
    settings, initdb_options, source = CONFIGURATIONS[name]
    server = start_server(settings, initdb_options)
    recording = Recording.start(server)
    run_workloads(server)
    assert count_detections(measure_detection(server, recording), source) > 0


@pytest.mark.parametrize("seed", random_workload.list_seeds("1"))
@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_concurrent_sessions_raise_no_false_alarm(start_server, name, seed):
    settings, initdb_options, source = CONFIGURATIONS[name]
    server = start_server({**settings, "shared_buffers": "1MB"}, initdb_options)
    recording = Recording.start(server)
    server.run_sql(random_workload.ScriptGenerator(f"{name}/{seed}").make_setup_script())
    for round_index in range(3):
        random_workload.run_sessions(server, f"{name}/{seed}/{round_index}", 3, 20)
        server.run_sql("CHECKPOINT")
    assert count_detections(measure_detection(server, recording), source) > 0


def record_pgbench(server):
    server.run_pgbench("--initialize", "--scale=1")
    recording = Recording.start(server)
    for _ in range(5):
        server.run_pgbench("--client=4", "--transactions=500", "--no-vacuum")
        server.run_sql("CHECKPOINT")
    return recording


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_pgbench_evidence_detects_planted_defects(start_server, name):
    settings, initdb_options, source = CONFIGURATIONS[name]
    server = start_server(settings, initdb_options)
    recording = record_pgbench(server)
    assert count_detections(measure_detection(server, recording), source) > 100


def record_sql_workloads(server):
    recording = Recording.start(server)
    run_workloads(server)
    return recording


@pytest.mark.parametrize("record", [record_pgbench, record_sql_workloads])
@pytest.mark.parametrize("initdb_options", [(), CHECKSUMS], ids=["defaults", "checksums"])
def test_compute_without_images_detects_nine_tenths_of_what_images_detect(
    start_server, record, initdb_options
):
    def measure_rates(full_page_writes, *options):
        server = start_server({"full_page_writes": full_page_writes}, initdb_options)
        defects = measure_detection(server, record(server), *options)["defects"]
        return {name: row["detected_count"] / row["planted_count"] for name, row in defects.items()}

    rates_with_images, rates = measure_rates("on"), measure_rates("off", "--compute")
    for name, rate in rates.items():
        assert rate >= 0.9 * rates_with_images.get(name, 0), name


def test_hints_without_images_do_not_make_the_previous_lsn_evidence(start_server):
    server = start_server(initdb_options=CHECKSUMS)
    recording = Recording.start(server)

    def set_full_page_writes(value):
        server.stop()
        server.add_settings({"full_page_writes": value})
        server.start()

    server.run_sql("CREATE TABLE t AS SELECT generate_series(1, 10000) AS n")
    set_full_page_writes("off")
    server.run_sql("SELECT count(*) FROM t")  # Advances pd_lsn on the primary only.
    set_full_page_writes("on")
    server.run_sql("UPDATE t SET n = 0")
    report = measure_detection(server, recording)
    assert report["checks"]["previous_lsn"]["count"] > 40
