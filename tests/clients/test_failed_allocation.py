"""A program whose address space is exhausted while the client's own thread receives pages."""

import os
import signal
import subprocess
import sys

from tests.faults.recovering import open_client
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator, make_key

# With one arena, no thread has reserved address space to allocate from.
ENVIRONMENT = {"MALLOC_ARENA_MAX": "1"}
PROGRAM = """
import re, resource, sys
from pathlib import Path
from pagestore import Client, PageKey, PagestoreError, Fork, Relation

lsn, *addresses = sys.argv[1:]
database = Client(addresses, None, 30).open_database("db")
keys = [PageKey(Relation(1663, 5, 16384), Fork.MAIN, 0)] * 8192
assert database.get_page(keys[0], int(lsn)).is_present
used_bytes = int(re.search(r"VmSize:\\s+(\\d+)", Path("/proc/self/status").read_text())[1]) * 1024
# The caller's buffer for the pages fits, and the replies do not.
resource.setrlimit(resource.RLIMIT_AS, (used_bytes + (72 << 20),) * 2)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
print("reading", flush=True)
try:
    database.get_pages(keys, int(lsn))
except (PagestoreError, MemoryError):
    pass
"""


@open_bug("bug-failed-allocation-aborts-client")
def test_failed_allocation_does_not_abort_the_program(start_cluster):
    cluster, wal = start_cluster(*SIZE_OPTIONS, "--plaintext"), WalGenerator()
    cluster.run("database", "create", "db", "--shards=1")
    lsn = wal.append_page_image(make_key(0))
    with open_client(cluster) as client:
        client.open_database("db").open_writer().append(wal.take_chunk())
    environment = os.environ | ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(sys.path)}
    arguments = [sys.executable, "-c", PROGRAM, str(lsn), *cluster.list_seed_addresses()]
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True, check=False)
    assert "reading" in result.stdout, result.stderr
    check_promise(result.returncode != -signal.SIGABRT, f"the program aborted: {result.stderr}")
    assert result.returncode == 0, result.stderr
