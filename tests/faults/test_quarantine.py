"""A page that has failed verification is served by no shard, replica or copy."""

import contextlib
import struct

import pytest
from pagestore import ErrorCode, Fork, PageKey, PagestoreError, Relation

from tests.support.altered_wal import ROW_TEXT, AlteredDatabase
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.postgres import (
    PostgresServer,
    compute_crc32c,
    create_scratch_directory,
    find_record,
    parse_lsn,
    recover_to_lsn,
)

SEGMENT_BYTES = 4 << 20
VERIFIER_HOOK = "hold.storage.verification"


@pytest.fixture
def source():
    with create_scratch_directory() as directory:
        options = [f"--wal-segsize={SEGMENT_BYTES >> 20}"]
        with PostgresServer.initialize(
            directory / "data", {"wal_log_hints": "on"}, options
        ) as server:
            server.start()
            yield server


@pytest.fixture
def create_database(source, start_cluster):
    def create(*options, server_count=1, shard_count=1, holds_verifier=False, has_hooks=False):
        sizes = ["--controllers=1", f"--shard-servers={server_count}", "--workers=1"]
        has_hooks |= holds_verifier
        cluster = start_cluster(*sizes, "--memory-mib=512", *options, has_hooks=has_hooks)
        if holds_verifier:
            cluster.activate_hook(VERIFIER_HOOK)
        return AlteredDatabase(source, cluster, shard_count)

    return create


def split_first_shard(database):
    database.cluster.run("shard", "split", "db", "--shard=1")


def get_shard(cluster, shard_id):
    return cluster.show_database("db")["shards"][shard_id - 1]


def list_manifests(cluster, shard_pattern="1", text=b""):
    paths = []
    for path in cluster.directory.glob(f"objects/databases/*/shards/{shard_pattern}-*.manifest"):
        with contextlib.suppress(FileNotFoundError):  # It has been collected.
            paths += [path] if text in path.read_bytes() else []
    return paths


def wait_for_stored_failure(cluster, shard_pattern="1"):
    wait_until(lambda: list_manifests(cluster, shard_pattern, b"evidence="), "a manifest has it")


def wait_for_publication(cluster, lsn):
    def is_published():
        status = cluster.run_json("shard", "status", "db")["replicas"][0]
        return parse_lsn(status.get("published_lsn") or "0/0") > parse_lsn(lsn)

    wait_until(is_published, f"shard 1 has published more than lsn={lsn}")


def kill_shard_servers(cluster):
    cluster.kill_node(*(node.name for node in cluster.list_nodes("shard-server")))


def move_shards(cluster, server_name, *shard_ids):
    def try_move(shard_id):
        cluster.run(
            "shard", "migrate", "db", f"--shard={shard_id}", f"--to={server_name}", check=False
        )
        return get_shard(cluster, shard_id)["replicas"] == [server_name]

    # A migration is refused while that of a split's right child is running.
    for shard_id in shard_ids:
        wait_until(lambda shard_id=shard_id: try_move(shard_id), f"shard_id={shard_id} has moved")


def assert_restore_fails(database, lsn, output_directory):
    options = [f"--lsn={lsn}", f"--output-directory={output_directory}"]
    result = database.cluster.run("restore", "db", *options, check=False)
    assert result.returncode == 1 and b"is quarantined" in result.stderr


def publish_unchecked_evidence(database):
    """Requires holds_verifier."""
    lsn = database.append_altered_record()
    database.append_evidence()
    split_first_shard(database)
    wait_for_publication(database.cluster, lsn)
    return lsn


def test_child_refuses_a_page_whose_verification_was_pending_at_the_split(
    create_database, source, tmp_path
):
    database = create_database(holds_verifier=True)
    source.run_sql(f"""
        CREATE TABLE account (note text PRIMARY KEY);
        INSERT INTO account VALUES ('first');
        SELECT pg_switch_wal();
        INSERT INTO account VALUES ('{ROW_TEXT}')""")
    database.alter_logged_rows()
    source.run_sql("""
        SET wal_consistency_checking = 'btree';
        INSERT INTO account VALUES ('third');
        RESET wal_consistency_checking;
        INSERT INTO account VALUES ('fourth')""")
    database.select_page("account_pkey", 1)
    parent_lsn = database.append_wal()
    split_first_shard(database)
    child_lsn = database.append_wal()
    database.wait_for_quarantine(parent_lsn)
    assert database.read_page_state(child_lsn) == "quarantined"
    assert_restore_fails(database, child_lsn, tmp_path / "restored")
    kill_shard_servers(database.cluster)
    database.cluster.start()
    assert database.read_page_state(child_lsn) == "quarantined"


@pytest.mark.parametrize("operation", [["split"], ["merge", "--with=2"]], ids=["split", "merge"])
def test_sealed_shard_refuses_a_page_that_its_successor_has_failed(
    create_database, operation, tmp_path
):
    database = create_database(shard_count=2 if "merge" in operation else 1)
    parent_lsn = database.append_altered_record()
    database.cluster.run("shard", *operation, "db", "--shard=1")
    child_lsn = database.append_wal()
    assert database.read_page_state(parent_lsn) == "altered"
    database.append_evidence()
    database.wait_for_quarantine(child_lsn)
    wait_for_stored_failure(database.cluster, "[12]" if "merge" in operation else "1")
    assert database.read_page_state(parent_lsn) == "quarantined"
    assert_restore_fails(database, parent_lsn, tmp_path / "restored")


def fail_page_in_unreachable_child(network, create_database):
    """Returns the database, and an LSN at which the sealed parent has the failed version."""
    database = create_database(server_count=2)
    cluster = database.cluster
    names = [node.name for node in cluster.list_nodes("shard-server")]
    network.tag_nodes(cluster, *names)
    parent_lsn = database.append_altered_record()
    split_first_shard(database)
    child_lsn = database.append_wal()
    move_shards(cluster, names[1], 3, 2)
    move_shards(cluster, names[0], 1)
    assert database.read_page_state(parent_lsn) == "altered"
    network.block_connections(cluster, *names)
    network.block_connections(cluster, *reversed(names))
    database.append_evidence()
    database.wait_for_quarantine(child_lsn)
    return database, parent_lsn


def is_served_by_parent(database, lsn):
    options = [f"--relation={database.relation}", "--block=0", f"--lsn={lsn}", "--shard=1"]
    return database.cluster.run("page", "get", "db", *options, check=False).returncode == 0


def test_sealed_shard_that_is_cut_off_from_its_child_stops_serving(network, create_database):
    database, lsn = fail_page_in_unreachable_child(network, create_database)
    wait_until(lambda: not is_served_by_parent(database, lsn), "shard 1 refuses the page")
    network.remove_rules()
    database.wait_for_quarantine(lsn)


def test_sealed_shard_that_is_cut_off_stops_serving_at_once(network, create_database):
    database, lsn = fail_page_in_unreachable_child(network, create_database)
    check_promise(not is_served_by_parent(database, lsn), "shard 1 serves the failed page")


def test_warm_replica_refuses_a_page_that_its_primary_has_failed(create_database, create_client):
    database = create_database(
        "--controller-options=warm-replica-reads=1", server_count=2, holds_verifier=True
    )
    lsn = publish_unchecked_evidence(database)
    reader = create_client(database.cluster).open_database("db")
    other_keys = [PageKey(Relation(1663, 5, 1259), Fork.MAIN, block) for block in range(10)]

    def has_warm_replica():
        for _ in range(20):
            reader.get_pages(other_keys, parse_lsn(lsn))
        return len(get_shard(database.cluster, 1)["replicas"]) == 2

    wait_until(has_warm_replica, "shard 1 has a warm replica")
    database.cluster.deactivate_hook(VERIFIER_HOOK)
    wait_for_stored_failure(database.cluster)
    assert {database.read_page_state(lsn) for _ in range(10)} == {"quarantined"}


def advance_retention(database, lsn):
    database.cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(
        lambda: parse_lsn(database.cluster.show_database("db")["retention_lsn"]) >= parse_lsn(lsn),
        f"retention has passed lsn={lsn}",
    )


@pytest.mark.parametrize("copy_state", ["unread", "cached", "materialized"])
def test_copy_of_a_failed_page_is_refused(create_database, source, copy_state):
    database = create_database()
    database.append_altered_record()
    source.run_sql("CREATE DATABASE clone TEMPLATE postgres STRATEGY FILE_COPY OID 50000")
    copied_relation = database.relation.replace("/5/", "/50000/")
    copy_lsn = database.append_wal()
    if copy_state != "unread":
        assert database.read_page_state(copy_lsn, copied_relation) == "altered"
    if copy_state == "materialized":
        advance_retention(database, copy_lsn)
        database.cluster.run("database", "set-retention", "db", "--retention=3600")
    end_lsn = database.append_evidence()
    wait_for_stored_failure(database.cluster)
    assert database.read_page_state(end_lsn, copied_relation) == "quarantined"
    advance_retention(database, end_lsn)
    kill_shard_servers(database.cluster)
    database.cluster.start()
    end_lsn = database.append_wal()
    assert database.read_page_state(end_lsn, copied_relation) == "quarantined"
    assert database.read_page_state(end_lsn) == "intact"


@pytest.mark.parametrize("pattern", ["*.manifest", "*.manifest*"], ids=["manifest", "duplicate"])
def test_manifest_repair_keeps_the_quarantine(create_database, pattern):
    database = create_database()
    cluster = database.cluster
    lsn = database.append_altered_record()
    database.append_evidence()
    database.wait_for_quarantine(lsn)
    wait_for_publication(cluster, lsn)  # The rebuild of a failed key starts with a flush.
    kill_shard_servers(cluster)
    for path in cluster.directory.glob(f"objects/databases/*/shards/{pattern}"):
        content = bytearray(path.read_bytes())
        content[-1] ^= 1
        path.write_bytes(content)
    cluster.start()

    def is_refused():
        state = database.read_page_state(lsn)
        assert state != "altered"
        return state == "quarantined"

    wait_until(is_refused, "the manifest is repaired")
    assert cluster.run("scrub", "--rate-mib=200", check=False).returncode == 1
    assert is_refused()


@pytest.mark.parametrize("service", ["object_store", "etcd"])
def test_failure_during_an_outage_survives_a_restart(create_database, service):
    database = create_database(
        "--shard-server-options=copy-local-objects=true", holds_verifier=True
    )
    cluster = database.cluster
    lsn = publish_unchecked_evidence(database)
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    if service == "etcd":
        cluster.kill_node("etcd-1")
    else:
        store_directory.rename(moved_directory)
    database.wait_for_quarantine(lsn)
    kill_shard_servers(cluster)
    if service == "object_store":
        moved_directory.rename(store_directory)
    cluster.start()
    assert database.read_page_state(lsn) == "quarantined"


def test_quarantine_that_a_truncation_has_ended_is_removed(create_database, source):
    database = create_database("--shard-server-options=compaction-fanout=2", shard_count=2)
    cluster = database.cluster
    lsn = database.append_altered_record()
    database.append_evidence()
    database.wait_for_quarantine(lsn)
    source.run_sql("DELETE FROM account; VACUUM account")

    def is_entry_removed():
        for name in "abcd":
            source.run_sql(f"""
                DROP TABLE IF EXISTS {name};
                CREATE TABLE {name} AS SELECT gen_random_uuid() FROM generate_series(1, 20000)""")
        end_lsn = database.append_wal()
        advance_retention(database, end_lsn)
        assert database.read_page_state(end_lsn) == "intact"
        return cluster.sum_metric("pagestore_storage_quarantine_entries") == 0

    wait_until(is_entry_removed, "compaction has passed the truncation", 180)
    cluster.stop()
    cluster.start()
    assert database.read_page_state(database.append_wal()) == "intact"
    # The stop can have preceded the publication, in which case the new primary removes the entry.
    wait_until(
        lambda: cluster.run("scrub", "--rate-mib=200", check=False).returncode == 0,
        "scrub finds no quarantined page",
    )
    cluster.run("shard", "merge", "db", "--shard=1", "--with=2")


def test_brin_page_that_stock_recovery_rejects_is_quarantined(create_database, source):
    """WAL_LOG omits the entries of a range map page from its image, so no replay has them."""
    database = create_database()
    source.run_sql("""
        CREATE TABLE event AS SELECT generate_series(1, 1000) AS id;
        CREATE INDEX event_index ON event USING brin (id) WITH (pages_per_range = 1);
        CREATE DATABASE clone TEMPLATE postgres STRATEGY WAL_LOG OID 50000""")
    script = """
        SET wal_consistency_checking = 'brin';
        INSERT INTO event SELECT generate_series(1, 1000);
        SELECT brin_summarize_new_values('event_index')"""
    source.run_sql(script, "clone")
    database.select_page("event_index", 1)
    lsn = database.append_wal()
    assert (
        database.read_page_state(lsn, database.relation.replace("/5/", "/50000/")) == "quarantined"
    )
    output_directory = source.data_directory.parent / "recovered"
    with pytest.raises(RuntimeError, match="inconsistent page found"):
        recover_to_lsn(
            database.backup_directory, source.wal_directory, source.mark_lsn(), output_directory
        )


def append_altered_prune(database):
    """Returns an LSN at which the selected page has a wrong free space."""
    source = database.source
    source.run_sql("""
        CREATE TABLE account (note text);
        INSERT INTO account VALUES ('first'), (repeat('x', 1500)), ('third');
        DELETE FROM account WHERE note = 'first';
        SELECT pg_switch_wal()""")
    database.select_page("account")
    start_lsn = source.mark_lsn()
    # Unlike VACUUM, pruning by a scan logs no image of the FSM leaf.
    source.run_sql("ALTER TABLE account SET (fillfactor = 10); SELECT count(*) FROM account")
    source.mark_lsn()
    # Makes the PRUNE record remove the long second row instead of the short first one.
    prune_lsn, line = find_record(
        source.wal_directory, start_lsn, f"--relation={database.relation}", "--rmgr=Heap2"
    )
    assert "PRUNE" in line
    segment = (source.wal_directory / f"{1:08X}{prune_lsn // SEGMENT_BYTES:016X}").read_bytes()
    offset = prune_lsn % SEGMENT_BYTES
    record = segment[offset : offset + struct.unpack_from("<I", segment, offset)[0]]
    assert record[-10:-8] == struct.pack("<H", 1)  # The main data follows the item number.
    header, body = record[:20], record[24:-10] + struct.pack("<H", 2) + record[-8:]
    database.replace_logged_bytes(
        record, header + struct.pack("<I", compute_crc32c(body + header)) + body
    )
    source.run_sql("ALTER TABLE account RESET (fillfactor); INSERT INTO account VALUES ('fourth')")
    return database.append_wal()


def read_fsm_leaf(database, lsn, name="db"):
    options = [f"--relation={database.relation}", "--fork=fsm", "--block=2", f"--lsn={lsn}"]
    return database.cluster.run("page", "get", name, *options, check=False)


def check_fsm_leaf_is_exact_or_refused(database, lsn):
    cluster, source = database.cluster, database.source
    cluster.run(
        "database",
        "create",
        "expected",
        "--shards=1",
        f"--from-base-backup={database.backup_directory}",
    )
    cluster.run("wal", "append", "expected", *source.get_wal_options())
    expected, result = read_fsm_leaf(database, lsn, "expected"), read_fsm_leaf(database, lsn)
    assert expected.returncode == 0
    check_promise(
        result.returncode == 1 or result.stdout == expected.stdout, "the FSM leaf differs"
    )


def test_fsm_slot_does_not_come_from_a_failed_version(create_database):
    database = create_database()
    failed_lsn = append_altered_prune(database)
    lsn = database.append_evidence()
    assert database.read_page_state(failed_lsn) == "quarantined"
    check_fsm_leaf_is_exact_or_refused(database, lsn)


def test_healthy_pages_are_served_among_many_failed_ones(create_database, source, create_client):
    database = create_database()
    page_count = 2 * 8400  # Each has one row. Every second page fails.
    source.run_sql(f"""
        CREATE TABLE account (note text) WITH (fillfactor = 10);
        INSERT INTO account
        SELECT repeat('x', 450) || CASE block % 2 WHEN 0 THEN '{ROW_TEXT}' ELSE '' END
        FROM generate_series(0, {page_count - 1}) AS block""")
    database.select_page("account")
    database.alter_logged_rows()
    lsn = parse_lsn(database.append_wal())
    source.run_sql(f"""
        CHECKPOINT;
        SET enable_seqscan = off;
        SELECT count(*) FROM account WHERE ctid = ANY (ARRAY(
            SELECT format('(%s,1)', block)::tid
            FROM generate_series(0, {page_count - 1}, 2) AS block))""")
    database.append_wal()
    reader = create_client(database.cluster).open_database("db")
    relation = Relation(*map(int, database.relation.split("/")))
    reader.get_page(PageKey(relation, Fork.MAIN, 0), reader.get_commit_lsn())

    def is_served(blocks):
        try:
            reader.get_pages([PageKey(relation, Fork.MAIN, block) for block in blocks], lsn)
        except PagestoreError as error:
            assert error.code == ErrorCode.CORRUPTION
            return False
        return True

    # A few rows are not altered, because a WAL page header divides them.
    assert sum(not is_served([block]) for block in range(0, page_count, 2)) > 2 * 4096
    check_promise(is_served(range(1, page_count, 2)), "a page that has not failed is refused")


def test_finding_reaches_the_branches_that_have_its_version(create_database):
    def is_quarantined(name):
        options = [f"--relation={database.relation}", "--block=0"]
        return b"evidence=" in cluster.run("page", "get", name, *options, check=False).stderr

    database = create_database()
    cluster = database.cluster
    database.append_wal()
    cluster.run("database", "branch", "earlier", "--from=db")
    lsn = database.append_altered_record()
    cluster.run("database", "branch", "child", "--from=db")
    cluster.run("database", "branch", "grandchild", "--from=child")
    assert not is_quarantined("grandchild")  # This also caches the page.
    cluster.run("database", "delete", "child", "--force")
    database.append_evidence()
    database.wait_for_quarantine(lsn)
    assert is_quarantined("grandchild")
    cluster.run("database", "branch", "later", "--from=db", f"--lsn={lsn}")
    cluster.run("database", "delete", "db", "--force")
    cluster.erase_disk("shard-1")
    cluster.start_node("shard-1")
    assert is_quarantined("grandchild") and is_quarantined("later")
    cluster.run("page", "get", "earlier", f"--relation={database.relation}", "--block=0")
