"""SIGHUP to a follower service whose database has moved to another service."""

from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService


def get_state(service, database_name=DATABASE_NAME):
    return service.fetch_readiness()[1]["databases"].get(database_name)


def test_fenced_follower_stays_stopped_if_only_the_controller_addresses_change(sources, tmp_path):
    primary = sources.start_primary()
    sources.import_server(primary)
    followed = {"name": DATABASE_NAME, "source": primary.conninfo}
    former = FollowerService(sources.cluster, [followed])
    sources.wait_for_log(former.process, insert_note(primary, "first"))
    successor = FollowerService(sources.cluster, [followed | {"slot": "successor"}])

    def has_moved():
        insert_note(primary, "next")
        return (get_state(former), get_state(successor)) == ("fenced", "streaming")

    wait_until(has_moved, "the successor has fenced the former follower", 120)
    former.seed_addresses = sources.cluster.list_seed_addresses()
    former.reload([followed, {"name": "absent", "source": f"host={tmp_path}"}])
    wait_until(lambda: get_state(former, "absent"), "the service has applied the file")
    assert get_state(former) == "fenced"
    sources.wait_for_log(successor.process, insert_note(primary, "last"))
