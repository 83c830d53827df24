"""tools/deployment, with all hosts on loopback addresses of this machine."""

import contextlib
import gzip
import json
import os
import subprocess
import sys

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from tools.deployment import report
from tools.deployment.processes import ProcessTable
from tools.deployment.samples import HostSamples

TOOL_COMMAND = [sys.executable, "-m", "tools.deployment"]


class Deployment:
    def __init__(self, directory, roles):
        self.bundle, self.results = directory / "bundle", directory / "results"
        self.data_directory = directory / "data"
        # The ports are fixed, so concurrent tests need different addresses.
        host_format = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.1{{}}"
        layout = [f"--roles={roles}", f"--host-format={host_format}", "--shard-workers=1"]
        self.host_count = sum(int(group.split(":")[1]) for group in roles.split(","))
        self.command = [sys.executable, self.bundle / "deployment"]
        self.host_options = [
            *layout,
            f"--bundle={self.bundle}",
            f"--data-directory={self.data_directory}",
            "--interface=lo",
            "--s3-latency-factor=0.5",
            "--control-options=--load-operations=0",
            "--shard-options=--memory-mib 512",
        ]
        command = [*TOOL_COMMAND, "bundle", *layout, f"--build-directory={BUILD_DIRECTORY}"]
        subprocess.run([*command, self.bundle], cwd=REPOSITORY_DIRECTORY, check=True)

    def run_action(self, *arguments, indexes=None):
        """Runs it on the hosts at once, and returns their outputs."""
        processes = [
            subprocess.Popen(
                [*self.command, "host", *self.host_options, f"--index={index}", *arguments],
                cwd=self.bundle,
                stdout=subprocess.PIPE,
                text=True,
            )
            for index in indexes or range(self.host_count)
        ]
        outputs = [process.communicate(timeout=600)[0] for process in processes]
        assert [process.returncode for process in processes] == [0] * len(processes)
        return outputs

    def create_report(self):
        """Returns the first line, and the rows of each table."""
        self.run_action("collect", self.results)
        command = [*self.command, "report", self.results, f"--bundle={self.bundle}"]
        output = subprocess.check_output(command, text=True)
        print(output)
        headline, *parts = output.split("\n\n")
        return headline, {
            title.strip("*"): [line[2:-2].split(" | ") for line in table.splitlines()[2:]]
            for title, table in zip(parts[::2], parts[1::2], strict=True)
        }


@pytest.fixture
def start_deployment(tmp_path):
    with contextlib.ExitStack() as stack:

        def start(roles):
            deployment = Deployment(tmp_path, roles)
            stack.callback(deployment.run_action, "erase")
            deployment.run_action("start")
            deployment.run_action("wait-until-ready", indexes=[0])
            return deployment

        yield start
    command_lines = subprocess.check_output(["ps", "-eww", "-o", "args="], text=True)
    assert str(tmp_path / "data") not in command_lines
    assert list((tmp_path / "data").iterdir()) == []


def test_main_job_gives_every_table(start_deployment):
    deployment = start_deployment("control:1,log:3,shard:2,store:2,generator:1")
    deployment.run_action("bench", "workloads/main.toml", "--scale=0.01", "--duration=6")
    headline, tables = deployment.create_report()

    assert "1 control, 3 log, 2 shard, 2 store, 1 generator" in headline
    assert "0 wrong, 0 failed. Failed writers: 0." in headline
    assert [row[0].split()[0] for row in tables["Duration and limit"]] == [
        "Preload",
        "Load",
        "Split",
    ]
    completions = [row[:2] for row in tables["Seconds until the hosts had finished"]]
    assert ["Load", "3 log"] in completions and ["Load", "2 shard"] in completions
    read_counts = {row[0]: int(row[1].replace(",", "")) for row in tables["Requests, in ms"]}
    assert 0 < read_counts["Read of the splitting shard"] < read_counts["Read"]
    assert ["Load", "shard"] in [
        [row[0], row[1].split("-")[0]] for row in tables["Why the last were last"]
    ]
    traffic = {row[0]: row[2] for row in tables["Network traffic during the load"]}
    assert float(traffic["Replication"]) > 0
    command = [*deployment.command, "metrics", deployment.results, "--start=0", "--seconds=1e10"]
    output = subprocess.check_output([*command, "--names=^s3_requests"], text=True)
    assert 's3_requests_total{cause="metadata",operation="put"}' in output


def test_two_generators_with_floors_and_faults(start_deployment, tmp_path):
    deployment = start_deployment("control:1,log:3,shard:1,store:1,generator:2")
    deployment.run_action("serve-floors", "--seconds=600")
    deployment.run_action("measure-floors", "--seconds=0.2", "--commit-rate=50", "--read-rate=50")
    processes = ProcessTable(deployment.data_directory / "4")
    deployment.run_action("kill-node", indexes=[4])
    assert processes.find_process("node") is None
    deployment.run_action("start", indexes=[4])
    deployment.run_action("set-store", '{"latency_factor": 0}')
    deployment.run_action("wait-until-ready", indexes=[6])
    workload = tmp_path / "workload.toml"
    workload.write_text(
        'floor_seconds = 600\nwarmup_seconds = 0\n[[databases]]\nname = "small"\ncount = 2\n'
        "log_mb_per_s = 0.1\nappend_interval_ms = 20\nreads = { just_acknowledged = 20 }"
    )
    deployment.run_action("bench", workload, "--duration=2")
    _, tables = deployment.create_report()

    assert (
        "small-2" in deployment.run_action("run", "pagestore", "database", "list", indexes=[6])[0]
    )
    requests = {row[0]: row[1:] for row in tables["Requests, in ms"]}
    assert requests["Read"][0] == "80"
    assert "-" not in requests["Read"] + requests["Commit"]
    assert "MB/s of links" in tables["Duration and limit"][0][-1]


def test_erase_keeps_a_directory_that_start_has_not_created(tmp_path):
    (tmp_path / "0").mkdir()
    options = ["--roles=control:1,log:3,shard:1,store:1,generator:1", "--host-format=127.0.1.{}"]
    options += ["--index=0", f"--bundle={tmp_path}", f"--data-directory={tmp_path}"]
    command = [*TOOL_COMMAND, "host", *options, "erase"]
    result = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True, text=True)
    assert "`start` has not created" in result.stderr
    assert (tmp_path / "0").exists()


def write_shard_samples(directory, number, ingested_bytes, cpu_rate=1, start_times=(1,) * 5):
    rows = (
        {
            "time": 100 + index,
            "storage_ingested_bytes_total": byte_count,
            'process_user_seconds_total{process="node"}': cpu_rate * index,
            "start_time_seconds": start_times[index],
            "machine_cores": 8,
        }
        for index, byte_count in enumerate(ingested_bytes)
    )
    path = directory / f"shard-{number}.samples.gz"
    path.write_bytes(gzip.compress("\n".join(map(json.dumps, rows)).encode()))
    return HostSamples(path)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ({"ingested_bytes": [0, 50, 100, 150, 200]}, "More work"),
        ({"ingested_bytes": [0, 25, 50, 75, 100], "cpu_rate": 2}, "A slower machine"),
        ({"ingested_bytes": [0, 0, 0, 50, 100]}, "Waiting for others"),
        ({"ingested_bytes": [0, 60, 10, 20, 40], "start_times": [1, 1, 2, 2, 2]}, "A fault"),
    ],
)
def test_last_host_gets_its_cause(tmp_path, arguments, cause):
    hosts = [write_shard_samples(tmp_path, number, [0, 50, 100, 100, 100]) for number in range(9)]
    hosts.append(write_shard_samples(tmp_path, 9, **arguments))
    part = {"preload_start_unix_ms": 100_000, "preload_seconds": 4, "preload_mb": 1}
    part |= {"start_unix_ms": 200_000, "duration_seconds": 1, "log_mb_per_s": 0}
    phases = report.list_phases({"generator-1": part}, part, {"shard": hosts})

    assert next(report.list_completion_rows(phases))[1:] == ("10 shard", "2.0", "2.0", "4.0", "2.0")
    (row,) = report.list_last_host_rows(phases, {"shard": hosts})
    assert row[1] == "shard-9"
    assert row[-1].startswith(cause)
