"""A sequential read of a mount succeeds on a slow link that loses nothing."""

from tests.mount.mounting import Mount
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.client_network import ClientNetwork
from tests.support.postgres import PostgresServer, format_lsn


def test_table_scan_succeeds_on_slow_link(start_cluster, start_server, scratch_directory):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    server = start_server()
    server.run_sql(
        """CREATE TABLE items WITH (fillfactor = 10) AS
        SELECT id, repeat('x', 900) FROM generate_series(1, 4000) AS id"""  # 4,000 pages.
    )
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=8, keeps_history=True)
    lsn = server.mark_lsn()
    database.append()
    with (
        ClientNetwork(cluster) as client_network,
        Mount(database, f"--lsn={format_lsn(lsn)}", scratch_directory) as mount,
    ):
        client_network.download_bytes_per_second = 24e6 / 8
        client_network.call_function(mount.start, "--read-timeout=3")
        with PostgresServer(mount.mount_point) as clone:
            clone.start()
            assert clone.run_sql("SELECT count(*) FROM items") == "4000"
