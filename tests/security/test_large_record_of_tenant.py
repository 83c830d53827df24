"""The memory that one record of a tenant takes on a shared log server."""

import struct

from pagestore import Client, Credentials

from tests.faults.test_memory_outside_budget import MEMORY_OPTIONS, check_peak_memory
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import open_bug
from tests.support.wal_generator import TRANSACTION_MANAGER, WalGenerator


@open_bug("bug-large-record-exceeds-memory-budget")
def test_token_of_one_database_cannot_exceed_the_budget(start_cluster):
    cluster, wal = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS), WalGenerator()
    cluster.run("database", "create", "db", "--shards=1")
    token = cluster.run_json("token", "create", "--scope=write", "--database=db")["token"]
    credentials = Credentials(cluster.directory / "credentials/ca.crt", token)
    byte_count = 200 << 20
    prepare_header = struct.pack("<III", 0x57F94534, byte_count + 4, 1000)
    wal.append_main_data(TRANSACTION_MANAGER, 0x10, prepare_header.ljust(byte_count, b"\0"))
    with Client(cluster.list_seed_addresses(), credentials, 120) as client:
        client.open_database("db").open_writer().append(wal.take_chunk())
    check_peak_memory(cluster, "log-server")
