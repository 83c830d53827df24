"""A follower that the service restarts keeps its position in the order of followers."""

from tests.oracle.sources import insert_note
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService
from tests.support.postgres import parse_lsn


def test_restarted_follower_waits_until_its_successor_has_stopped(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    source_link = sources.make_path()
    source_link.symlink_to(sources.start_primary().socket_directory)  # Another cluster.
    service = FollowerService(
        sources.cluster, [{"name": "shop", "source": f"host={source_link} user=postgres"}]
    )
    service.wait_for_failure("shop")
    # The paused proxy lets the service receive each later record first.
    proxy = sources.start_proxy(primary, 0)
    proxy.may_resume.set()
    options = [f"--source={proxy.conninfo}", "--slot=successor", "--startup-timeout=120"]
    successor = sources.cluster.start_command("wal", "follow", "shop", *options)
    sources.wait_for_log(successor, insert_note(primary, "first"))
    proxy.may_resume.clear()
    proxy.has_paused.clear()
    insert_note(primary, "second")
    assert proxy.has_paused.wait(60)
    source_link.unlink()
    source_link.symlink_to(primary.socket_directory)
    lsn = insert_note(primary, "third")

    def read_outcome():
        has_appended = parse_lsn(sources.get_commit_lsn()) >= parse_lsn(lsn)
        assert not has_appended, "the restarted follower has fenced its successor"
        return service.read_metric("failures_total", "shop") >= min_failure_count

    min_failure_count = service.read_metric("failures_total", "shop") + 2
    wait_until(read_outcome, "a restart finds the successor")
    successor.kill()
    sources.wait_for_log(service.process, lsn)
