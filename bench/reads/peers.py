"""The peers and the floor: Valkey, PostgreSQL and the device. Their answers are not checked."""

import contextlib
import csv
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bench.reads.processes import CpuPlan, pin_threads, read_cpu_seconds
from bench.reads.store import Figures
from tests.support import postgres
from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until

PAGE_SIZE = 8192
VALKEY_DIRECTORY = Path(os.environ.get("VALKEY_PREFIX", REPOSITORY_DIRECTORY / ".tools")) / "bin"


def require_program(program: Path | str) -> None:
    if not shutil.which(program):
        raise SystemExit(f"{program} is missing: run scripts/install-dependencies.sh bench")


def run_program(*command: object) -> str:
    return subprocess.run(
        list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextlib.contextmanager
def start_valkey(uses_tls: bool) -> Iterator[tuple[int, list[str]]]:
    """Yields the server's process ID, and the options with which a client reaches it."""
    port = str(find_free_port())
    server_options = ["--bind", "127.0.0.1", "--save", "", "--port", "0" if uses_tls else port]
    client_options = ["-h", "127.0.0.1", "-p", port]
    with tempfile.TemporaryDirectory() as directory:
        if uses_tls:
            key_file, certificate_file = f"{directory}/key.pem", f"{directory}/certificate.pem"
            key_options = ["-newkey", "ed25519", "-noenc", "-keyout", key_file]
            run_program(
                *("openssl", "req", "-x509", "-subj", "/CN=localhost", *key_options),
                *("-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate_file),
            )
            server_options += ["--tls-port", port, "--tls-auth-clients", "no"]
            server_options += ["--tls-cert-file", certificate_file, "--tls-key-file", key_file]
            server_options += ["--tls-ciphersuites", "TLS_AES_128_GCM_SHA256"]
            client_options += ["--tls", "--cacert", certificate_file]
        command = [str(VALKEY_DIRECTORY / "valkey-server"), *server_options]
        ping = [str(VALKEY_DIRECTORY / "valkey-cli"), *client_options, "ping"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, cwd=directory) as server:
            try:
                wait_until(
                    lambda: b"PONG" in subprocess.run(ping, capture_output=True).stdout,
                    "Valkey answers",
                )
                yield server.pid, client_options
            finally:
                server.kill()


def measure_valkey(
    cpus: CpuPlan, page_count: int, depth: int, request_count: int, uses_tls: bool
) -> Figures:
    """Measures uniform GETs of page_count values of 8 KB, with depth in flight for each thread."""
    with start_valkey(uses_tls) as (pid, options):
        benchmark = [VALKEY_DIRECTORY / "valkey-benchmark", *options, "--csv", "-r", page_count]
        run_program(*benchmark, "-t", "set", "--sequential", "-d", PAGE_SIZE, "-n", page_count)
        pin_threads(pid, cpus.server_cpus)
        thread_count = min(len(cpus.client_cpus), 3)
        load = ["--threads", thread_count, "-c", 2 * thread_count, "-P", depth // 2]
        start_cpu_seconds = read_cpu_seconds(pid)
        output = run_program(*benchmark, "-t", "get", *load, "-n", request_count)
        cpu_seconds = read_cpu_seconds(pid) - start_cpu_seconds
    row = next(csv.DictReader(output.splitlines()))
    return {
        "pages_per_s": round(float(row["rps"])),
        "p99_us": round(float(row["p99_latency_ms"]) * 1000),
        "pages_per_core_second": round(request_count / cpu_seconds),
    }


def measure_postgres(cpus: CpuPlan, page_count: int, seconds: int) -> Figures:
    """Measures get_raw_page of uniform pages in shared buffers, in pipelines of 32."""
    depth = 32
    settings = {"shared_buffers": f"{page_count * 8 + 65536}kB"}
    with (
        postgres.create_scratch_directory() as directory,
        postgres.PostgresServer.initialize(directory / "data", settings) as server,
    ):
        os.sched_setaffinity(0, cpus.server_cpus)  # The server inherits it.
        server.start()
        os.sched_setaffinity(0, cpus.client_cpus)
        server.run_sql(f"""
            CREATE EXTENSION pageinspect;
            CREATE UNLOGGED TABLE items (body text) WITH (fillfactor = 10);
            INSERT INTO items SELECT repeat('x', 500) FROM generate_series(1, {page_count});
        """)
        read = f"\\set block random(0, {page_count - 1})\nSELECT get_raw_page('items', :block);\n"
        script = directory / "read.sql"
        script.write_text(f"\\startpipeline\n{read * depth}\\endpipeline\n")
        options = ["--no-vacuum", "--protocol=prepared", "--client=2", "--jobs=2"]
        output, _ = postgres.run_program(
            "pgbench",
            *(*options, f"--time={seconds}", f"--file={script}"),
            f"{server.conninfo} dbname=postgres",
        )
    match = re.search(r"tps = ([0-9.]+)", output)
    assert match is not None, output
    return {"pages_per_s": round(float(match[1]) * depth)}


def measure_device(parent_directory: Path, cpus: CpuPlan, seconds: int) -> Figures:
    """Measures direct random reads of 8 KB at depth 32, by one thread on the server's CPU."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        job = ["fio", "--name=floor", f"--directory={directory}", "--size=1g", "--direct=1"]
        run_program(*job, "--rw=write", "--bs=1m", "--end_fsync=1")
        time.sleep(1)
        output = run_program(
            *(*job, "--rw=randread", "--bs=8k", "--ioengine=io_uring", "--iodepth=32"),
            *(f"--cpus_allowed={cpus.server_cpus[0]}", "--time_based", f"--runtime={seconds}"),
            "--output-format=json",
        )
    result = json.loads(output)["jobs"][0]
    return {
        "pages_per_s": round(result["read"]["iops"]),
        "p99_us": result["read"]["clat_ns"]["percentile"]["99.000000"] // 1000,
        "cores": round((result["usr_cpu"] + result["sys_cpu"]) / 100, 2),
    }
