"""The cluster against stock recovery, on every SQL workload and in each configuration."""

import json
import random
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import pytest

from tests.oracle import random_workload
from tests.oracle.random_workload import list_seeds
from tests.oracle.recording import Recording, run_workloads
from tests.support.cluster import BUILD_DIRECTORY

CHECKSUMS = ("--data-checksums",)


@dataclass
class Configuration:
    shard_count: int
    stripe_size: int
    settings: dict = field(default_factory=dict)
    initdb_options: tuple = ()
    is_concurrent: bool = False


# Without images, redo runs for every record. FPI_FOR_HINT needs both images and hint logging.
COVERAGE_CONFIGURATIONS = [
    Configuration(8, 7, {"full_page_writes": "off"}),
    Configuration(8, 2048, {"wal_compression": "pglz"}, CHECKSUMS),
]
CONFIGURATIONS = {
    "defaults": Configuration(64, 1),
    "checksums_without_images": Configuration(64, 7, {"full_page_writes": "off"}, CHECKSUMS),
    "hints_lz4": Configuration(8, 1, {"wal_log_hints": "on", "wal_compression": "lz4"}),
    "logical_zstd": Configuration(64, 2048, {"wal_level": "logical", "wal_compression": "zstd"}),
    "concurrent": Configuration(8, 8, {"autovacuum": "on"}, is_concurrent=True),
}


def compare_workloads(start_server, create_database, configuration):
    server = start_server(configuration.settings, configuration.initdb_options)
    recording = Recording.start(server)
    run_workloads(server, configuration.is_concurrent)
    lsns = recording.sample_lsns(server.mark_lsn(), count=3, seed=configuration.stripe_size)
    server.stop()
    database = create_database(recording, configuration.shard_count, configuration.stripe_size)
    database.ingest_and_compare(lsns)
    return recording, database.verify(lsns[-1])


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_workloads_match_stock_recovery(start_server, create_database, name):
    compare_workloads(start_server, create_database, CONFIGURATIONS[name])


def test_workloads_cover_every_page_changing_record_type(
    start_server, create_database, record_property
):
    record_counts, redo_counts = Counter(), Counter()
    for configuration in COVERAGE_CONFIGURATIONS:
        recording, report = compare_workloads(start_server, create_database, configuration)
        record_counts.update(report["record_counts"])
        redo_counts.update(report["redo_counts"])
    command = [BUILD_DIRECTORY / "pagestore_reference", "--base-backup", recording.backup_directory]
    output = subprocess.check_output([*command, "--wal-directory", recording.wal_directory])
    all_types = json.loads(output)["page_changing_record_types"]

    lines = [f"{'Record type':32}{'Records':>10}{'Without image':>15}"]
    lines += [f"{name:32}{record_counts[name]:10}{redo_counts[name]:15}" for name in all_types]
    record_property("summary", "\n".join(lines))
    assert len(all_types) > 70
    assert [name for name in all_types if record_counts[name] == 0] == []


@pytest.mark.parametrize("stripe_size", [1, 8, 2048])
def test_pgbench_with_vacuum_matches_stock_recovery(start_server, create_database, stripe_size):
    server = start_server()
    server.run_pgbench("--initialize", "--scale=2")
    recording = Recording.start(server)
    lsns = []
    for _ in range(2):
        server.run_pgbench("--client=4", "--transactions=1000", "--no-vacuum")
        lsns.append(server.mark_lsn())
        server.run_sql("VACUUM; CHECKPOINT")
    lsns.append(server.mark_lsn())
    create_database(recording, 8, stripe_size).ingest_and_compare(lsns)


@pytest.mark.parametrize("seed", list_seeds("1"))
def test_base_backup_under_load_matches_stock_recovery(start_server, create_database, seed):
    # A small buffer pool writes pages during the backup, so the copies are newer than its start.
    settings = random_workload.choose_settings(random.Random(seed))
    server = start_server({**settings, "shared_buffers": "1MB"})
    server.run_sql(random_workload.ScriptGenerator(str(seed)).make_setup_script())
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(Recording.start, server, "--max-rate=10M")
        round_count = 0
        while not backup.done():
            random_workload.run_sessions(server, f"{seed}/{round_count}", 3, 60)
            round_count += 1
    recording = backup.result()
    server.run_sql("VACUUM")
    lsns = [recording.get_consistent_lsn(), server.mark_lsn()]
    server.stop()
    create_database(recording, 8, 7).ingest_and_compare(lsns)


def test_verification_images_match_redo(start_server, create_database):
    server = start_server({"wal_consistency_checking": "all", "wal_compression": "lz4"})
    recording = Recording.start(server)
    server.run_sql(random_workload.ScriptGenerator("images").make_setup_script())
    # Stock recovery stops at the image of a locked frozen row with a combo command ID, which its
    # mask lacks. test_evidence.py checks such images.
    random_workload.run_sessions(server, "images", 1, 40, has_row_histories=False)
    lsn = server.mark_lsn()
    database = create_database(recording, 8, 7)
    database.ingest_and_compare([lsn])
    assert database.verify(lsn)["verified_image_count"] > 1000


@pytest.mark.parametrize("seed", list_seeds("1-4"))
def test_random_workload_matches_stock_recovery(
    start_server, promote_standby, create_database, seed
):
    generator = random.Random(seed)
    server = start_server(
        random_workload.choose_settings(generator), random_workload.choose_initdb_options(generator)
    )

    def run_sessions(phase, step_count):
        random_workload.run_sessions(server, f"{seed}/{phase}", generator.randint(1, 4), step_count)

    server.run_sql(random_workload.ScriptGenerator(str(seed)).make_setup_script())
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(Recording.start, server)
        run_sessions("backup", generator.choice([0, 60]))
    recording = backup.result()
    run_sessions("first", 80)
    for phase in ("second", "third"):
        event = generator.choice(["checkpoint", "crash", "promotion"])
        settings = random_workload.choose_image_settings(generator)
        if event == "checkpoint":
            server.run_sql("VACUUM; CHECKPOINT")
        elif event == "crash":
            server.crash()
            server.add_settings(settings)
            server.start()
        else:
            server, recording = promote_standby(server, recording, settings)
        run_sessions(phase, 80)
    lsns = recording.sample_lsns(server.mark_lsn(), count=2, seed=seed)
    server.stop()
    recording.measure_detection()
    shard_count, stripe_size = generator.choice([1, 8, 64]), generator.choice([1, 7, 8, 2048])
    create_database(recording, shard_count, stripe_size).ingest_and_compare(lsns)


@pytest.mark.parametrize("seed", list_seeds("1-2"))
def test_pages_survive_the_removal_of_their_history(start_server, create_database, seed):
    generator = random.Random(seed)
    server = start_server(random_workload.choose_settings(generator))
    server.run_sql(random_workload.ScriptGenerator(str(seed)).make_setup_script())
    stripe_size = generator.choice([1, 7, 2048])
    database = create_database(Recording.start(server), 8, stripe_size, keeps_history=False)
    for phase in range(3):
        random_workload.run_sessions(server, f"{seed}/{phase}", 2, 100)
        lsn = server.mark_lsn()
        database.ingest_and_compare([lsn])
        database.wait_for_retention()
    database.restart_cluster()
    database.compare_with_recovery(lsn)
