"""A store is copied in a random order while the cluster works, and the copy is recovered."""

import contextlib
import copy
import json
import os
import random
import shutil
from pathlib import Path

import pytest

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.recovering import SMALL_CLUSTER, erase_all_disks, list_backups, open_client
from tests.faults.test_recovery_outcomes import archive_logs
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator, count_wrong_pages


class Workload:
    """Changes the databases at random, and records their pages after each append."""

    def __init__(self, cluster, client, generator):
        self.cluster = cluster
        self.client = client
        self.generator = generator
        self.names = {}
        self.streams = {}
        self.histories = {}

    def create_database(self, retention_seconds):
        name = f"db{len(self.names)}"
        options = ["--shards=2", "--stripe-size=4", f"--retention={retention_seconds}"]
        database_id = self.cluster.run_json("database", "create", name, *options)["id"]
        self.names[database_id] = name
        self.streams[database_id] = WalGenerator(database_id)
        self.histories[database_id] = {0: {}}
        self.append_pages(database_id, chunk_count=1)

    def create_branch(self, parent_id):
        name = f"db{len(self.names)}"
        option = f"--from={self.names[parent_id]}"
        database_id = self.cluster.run_json("database", "branch", name, option)["id"]
        self.names[database_id] = name
        self.streams[database_id] = copy.deepcopy(self.streams[parent_id])
        self.histories[database_id] = dict(self.histories[parent_id])

    def append_pages(self, database_id, chunk_count):
        wal = self.streams[database_id]
        writer = self.client.open_database(self.names[database_id]).open_writer()
        for _ in range(chunk_count):
            writer.append(wal.make_chunk(page_count=self.generator.randint(30, 90)))
            self.histories[database_id][wal.end_lsn] = dict(wal.pages)

    def run_step(self):
        database_id = self.generator.choice(list(self.names))
        name = self.names[database_id]
        action = self.generator.choice(["append", "append", "branch", "split", "rename"])
        if action == "append":
            self.append_pages(database_id, chunk_count=self.generator.choice([2, 20]))
        elif action == "branch":
            self.create_branch(database_id)
        elif action == "split":
            shards = self.cluster.show_database(name)["shards"]
            self.cluster.run("shard", "split", name, f"--shard={shards[-1]['id']}")
        else:
            self.names[database_id] = f"{name}r"
            self.cluster.run("database", "rename", name, self.names[database_id])


def list_object_names(directory):
    names = []
    for parent_name, _, file_names in os.walk(directory):
        names += [Path(parent_name, name).relative_to(directory) for name in file_names]
    return sorted(name for name in names if not name.name.startswith("."))


def transfer_objects(names, source_directory, output_directory):
    for name in names:
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileNotFoundError):
            shutil.copyfile(source_directory / name, output_directory / name)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAGESTORE_COPY_SEED_COUNT", "3"))))
def test_each_database_is_right_or_named(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(*SMALL_CLUSTER, FAST_RETENTION_OPTION)
    store_directory, copy_directory = cluster.directory / "objects", cluster.directory / "copy"
    with open_client(cluster) as client:
        workload = Workload(cluster, client, generator)
        for retention_seconds in (3600, 3600, 1):
            workload.create_database(retention_seconds)
        root_ids = list(workload.names)
        for _ in range(5):
            workload.run_step()
        archive_logs(cluster, *list(workload.names.values())[:2])
        names = list_object_names(store_directory)
        generator.shuffle(names)
        step_count = 6
        for index in range(step_count):
            transfer_objects(names[index::step_count], store_directory, copy_directory)
            workload.run_step()
    erase_all_disks(cluster)
    shutil.rmtree(store_directory)
    copy_directory.rename(store_directory)
    stored_ids = {
        int(name.parts[name.parts.index("databases") + 1])
        for name in list_object_names(store_directory)
        if "databases" in name.parts
    }

    options = [
        f"--adopt={root_id}={workload.names[root_id]}"
        for root_id in root_ids
        if not list_backups(cluster, f"databases/{root_id}")
        and list(store_directory.glob(f"databases/{root_id}/log/*/{1:016x}-*"))
    ]
    result = cluster.run("--json", "metadata", "recover", "--from-archive", *options, check=False)
    report = json.loads(result.stdout)
    assert "databases" in report, result
    print(json.dumps(report, indent=1))
    rows = {row["name"]: row for row in report["databases"]}
    failed_ids = {row["id"] for row in report["omitted_databases"]}
    former_rows = {row["id"]: row for row in rows.values() if not row["archive_lsn"]}
    assert former_rows.keys() | failed_ids == stored_ids
    with open_client(cluster) as client:
        for database_id, row in former_rows.items():
            name, _, suffix = row["name"].partition("-lost-")
            if not suffix:
                assert "cannot be recovered" in row["warning"]
                failed_ids.add(database_id)
                continue
            assert workload.names[database_id].startswith(name)
            lsn = parse_lsn(rows[name]["archive_lsn"])
            if pages := workload.histories[database_id][lsn]:
                assert count_wrong_pages(client.open_database(name), pages, lsn) == 0, name
    assert result.returncode == (1 if failed_ids else 0)
