"""The quarantine of an FSM leaf ends with that of the heap page from which it derives."""

import re

from tests.faults.test_quarantine import read_fsm_leaf, source
from tests.support.altered_wal import AlteredDatabase
from tests.support.cluster import wait_until
from tests.support.open_bugs import open_bug, wait_for_promise

__all__ = ["source"]


@open_bug("bug-fsm-entry-outlasts-heap-entry")
def test_fsm_leaf_is_served_after_its_heap_page_passes_the_recheck(source, start_cluster):
    sizes = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"]
    cluster = start_cluster(*sizes, has_hooks=True)
    cluster.activate_hook("defect.shard.skip_audit")
    cluster.activate_hook("defect.replay.skip_delta")
    cluster.restart_node("shard-1")
    database = AlteredDatabase(source, cluster)
    source.run_sql("""
        CREATE TABLE account (id int, note text) WITH (fillfactor = 30);
        INSERT INTO account SELECT id, repeat('x', 300) FROM generate_series(1, 3000) id;
        DELETE FROM account WHERE id % 5 = 0""")
    database.select_page("account")
    lsn = database.append_evidence()
    match = wait_until(
        lambda: re.search(rb"heap_key=\S+:main:(\d+)", read_fsm_leaf(database, lsn).stderr),
        "the leaf is quarantined",
    )
    database.block = int(match[1])
    first_lsn = re.search(rb"first_lsn=(\S+)", match.string)[1].decode()
    cluster.run("scrub", "db", "--rate-mib=200", check=False)  # Waits for the rebuild of the keys.
    cluster.deactivate_hook("defect.replay.skip_delta")
    cluster.restart_node("shard-1")
    # A page whose first failed check is previous_lsn is not rechecked either.
    wait_for_promise(
        lambda: database.read_page_state(first_lsn) == "intact", "the heap page is served", 15
    )
    wait_for_promise(lambda: read_fsm_leaf(database, lsn).returncode == 0, "the leaf is served", 5)
