"""A mount has its own lease, which exists before the mount is usable."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.mount.mounting import Mount
from tests.mount.test_mount import mount, source
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, format_lsn, parse_lsn

__all__ = ["mount", "source"]


def list_mount_holders(database):
    leases = database.run_json_command("database", "retention")["leases"]
    return [lease["holder"] for lease in leases if lease["holder"].startswith("mount:")]


def advance_retention(source, create_database):
    """Returns when retention would have passed source.lsn if no mount had leased it."""
    database = source.database
    unleased = create_database(database.recording, 1, 8, keeps_history=False)
    database.run_command("database", "set-retention", "--retention=0")

    def has_command_lease():
        leases = database.run_json_command("database", "retention")["leases"]
        return any(lease.get("holder") == "command" for lease in leases)

    wait_until(lambda: not has_command_lease(), "the leases of commands expire")
    for _ in range(2):
        source.server.mark_lsn()
        database.append()
        unleased.append()
        unleased.wait_for_retention()


def test_release_keeps_lease_of_running_mount(source, mount, create_database, scratch_directory):
    database = source.database
    (scratch_directory / "discarded").mkdir()
    with Mount(database, source.target_option, scratch_directory / "discarded") as discarded:
        discarded.start()
        mount.start()
        discarded.stop()
    database.run_command("database", "lease", source.target_option, "--duration=3600")
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        clone.run_sql("CREATE TABLE results AS SELECT 7")
        release = ("database", "release-lease", source.target_option)
        for lease in database.run_json_command(*release)["leases"]:
            database.cluster.run(
                *release, database.name, f"--holder={lease['holder']}", check=False
            )
        advance_retention(source, create_database)
        assert (
            parse_lsn(database.run_json_command("database", "show")["retention_lsn"]) <= source.lsn
        )
        assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"
        clone.stop()
        mount.stop()
        mount.start()
        clone.start()
        assert clone.run_sql("TABLE results") == "7"


def test_release_ends_only_the_lease_of_the_named_stopped_mount(source, mount, scratch_directory):
    for name in ("kept", "discarded_\u00e4" + "x" * 200):
        mount.overlay_directory = scratch_directory / name
        mount.start()
        mount.stop()
    discarded_holder, kept_holder = list_mount_holders(source.database)
    release = ("database", "release-lease", source.target_option)
    with pytest.raises(RuntimeError, match="not found.*there is one of holder=.mount:"):
        source.database.run_command(*release)
    assert list_mount_holders(source.database) == [discarded_holder, kept_holder]

    def release_discarded_lease():
        holder_option = f"--holder={discarded_holder}"
        source.database.cluster.run(*release, source.database.name, holder_option, check=False)
        return list_mount_holders(source.database) == [kept_holder]

    # The command can exit before the controller has stored its last renewal.
    wait_until(release_discarded_lease, "only the lease of the kept overlay remains")


def test_mount_is_refused_at_the_limit_of_leases(source, mount):
    def create_lease(index):
        lsn_option = f"--lsn={format_lsn(source.lsn - 8 * (index + 1))}"
        source.database.run_command("database", "lease", lsn_option, "--duration=3000")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(create_lease, range(256)))
    with pytest.raises(RuntimeError, match="cannot mount without a lease.*too many leases"):
        mount.start()
    source.database.run_command("database", "release-lease", f"--lsn={format_lsn(source.lsn - 8)}")
    mount.start()
    assert len(list_mount_holders(source.database)) == 1


@pytest.mark.expects_events("lease_failed")
def test_mount_is_refused_without_controller(source, mount, cluster):
    cluster.kill_node(*(node.name for node in cluster.list_nodes("controller")))
    with pytest.raises(RuntimeError, match="exit status 1"):
        mount.start()
    assert list(mount.mount_point.glob("*")) == []


def test_only_a_successful_mount_leaves_a_long_lease(source, mount):
    def has_long_lease():
        leases = source.database.run_json_command("database", "retention")["leases"]
        return any(lease["expiry_unix_time_ms"] > 1000 * (time.time() + 3600) for lease in leases)

    mount.overlay_directory.mkdir()
    foreign_path = mount.overlay_directory / "foreign"
    foreign_path.touch()
    with pytest.raises(RuntimeError, match="not empty"):
        mount.start()
    assert not has_long_lease()
    foreign_path.unlink()
    mount.start()
    assert has_long_lease()
