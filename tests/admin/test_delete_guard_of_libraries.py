"""`database delete` without --force, for a paused writer of a library."""

import os
import signal

from tests.admin.test_delete_guard import assert_deletion_is_refused
from tests.faults.recovering import SMALL_CLUSTER
from tests.support.log_servers import wait_for_log_servers
from tests.support.open_bugs import check_promise, open_bug
from tests.support.sdk_driver import SdkDriver


@open_bug("bug-delete-guard-misses-idle-writer")
def test_paused_writer_is_found_after_a_restart_of_the_leader(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        assert_deletion_is_refused(cluster)
        driver.process.send_signal(signal.SIGSTOP)
        os.waitpid(driver.process.pid, os.WUNTRACED)
        cluster.restart_node(cluster.show_database("db")["log"]["leader"])
        wait_for_log_servers(cluster)
        result = cluster.run("database", "delete", "db", check=False)
        check_promise(result.returncode == 1, "the database is deleted under a paused writer")
