"""A running export must renew its lease while its output disk stalls."""

import time

from pagestore import format_lsn

from tests.faults.recovering import SMALL_CLUSTER
from tests.support.cluster import wait_until
from tests.support.wal_generator import RELATION, WalGenerator


def test_export_survives_a_stall_of_its_disk(disks, start_cluster, create_client):
    output_disk = disks.mount_faulty_file_system("output")
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    wal.append_fork_creation(RELATION)
    lsn = writer.append(wal.make_chunk())

    output_disk.add_fault("stall")
    options = [f"--lsn={format_lsn(lsn)}", f"--output-directory={output_disk.mount_point}/export"]
    export = cluster.start_command("export", "db", *options)
    try:
        wait_until(lambda: cluster.run_json("database", "retention", "db")["leases"], "a lease")
        writer.append(wal.make_chunk())
        time.sleep(25)  # The lease lasts 20 s.
    finally:
        output_disk.remove_faults()
    assert export.wait(60) == 0, export.stderr.read()
