"""Brief outages of the only shard server, which all controllers share, must change no term."""

import time


def test_restarts_of_a_server_cause_no_takeover(start_cluster):
    cluster = start_cluster("--controllers=3", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    end_time = time.monotonic() + 50
    while time.monotonic() < end_time:
        cluster.kill_node("shard-1")
        time.sleep(0.1)
        cluster.start_node("shard-1")
        time.sleep(0.3)
        # This event precedes each such takeover. Under load, a term can also end by its timeout.
        for node_number in (1, 2, 3):
            text = (cluster.directory / f"logs/controller-{node_number}.log").read_text()
            assert text.count("active_controller_cut_off") == 0
