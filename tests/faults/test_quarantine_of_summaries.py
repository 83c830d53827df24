"""A summary layer replaces a page's versions by one image, which can be that of a wrong version."""

import itertools
import json

import pytest

from tests.faults.recovering import open_client
from tests.support.altered_wal import AlteredDatabase
from tests.support.cluster import Cluster, wait_until
from tests.support.open_bugs import open_bug, wait_for_promise
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn
from tests.support.stored_objects import list_objects
from tests.support.wal_generator import RELATION, WalGenerator, count_wrong_pages, make_key

VERIFIER_HOOK = "hold.storage.verification"
REPLAY_HOOK = "defect.replay.write_wrong_byte"
MAX_FILLER_COUNT = 50


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), has_hooks=True) as cluster:
        cluster.activate_hook("force.storage.summaries")
        cluster.activate_hook("defect.shard.skip_audit")
        cluster.start(
            *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"),
            "--plaintext",
        )
        yield cluster


@pytest.fixture
def database(cluster):
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(
            directory / "data", {"wal_log_hints": "on"}, ["--wal-segsize=4"]
        ) as server,
    ):
        server.start()
        yield AlteredDatabase(server, cluster)


def append_until_summarized(cluster, relation, append_filler):
    """Calls append_filler until the newest version of block 0 of relation is in a summary."""
    indexes = itertools.count()

    def is_summarized():
        if (index := next(indexes)) < MAX_FILLER_COUNT:
            append_filler(index)
        history = cluster.run_json("page", "explain", "db", f"--relation={relation}", "--block=0")
        return history["versions"][0]["source"].endswith(".summary")

    wait_until(is_summarized, f"a summary has block 0 of relation={relation}", 600)


def append_tables_until_summarized(database, relation):
    """Returns the commit LSN."""

    def append_table(index):
        database.source.run_sql(f"""
            CREATE TABLE filler_{index} AS SELECT repeat('x', 900) FROM generate_series(1, 3000)""")
        database.append_wal()

    append_until_summarized(database.cluster, relation, append_table)
    return database.append_wal()


def set_full_page_writes(server, value):
    server.run_sql(f"ALTER SYSTEM SET full_page_writes = {value}; SELECT pg_reload_conf()")
    wait_until(lambda: server.run_sql("SHOW full_page_writes") == value, "the setting is reloaded")
    server.run_sql("CHECKPOINT")


def restart_with_empty_disk(cluster):
    cluster.erase_disk("shard-1")
    cluster.start_node("shard-1")


def test_later_evidence_refuses_the_image_in_a_summary(database):
    altered_lsn = database.append_altered_record()
    summarized_lsn = append_tables_until_summarized(database, database.relation)
    assert database.read_page_state(summarized_lsn) == "altered"
    evidence_lsn = database.append_evidence()
    database.wait_for_quarantine(altered_lsn)
    assert database.read_page_state(summarized_lsn) == "quarantined"
    restart_with_empty_disk(database.cluster)
    assert database.read_page_state(evidence_lsn) == "intact"
    assert database.read_page_state(summarized_lsn) == "quarantined"


def test_unchecked_evidence_below_a_summary_refuses_the_image_of_a_copy(database):
    database.cluster.activate_hook(VERIFIER_HOOK)
    altered_lsn = database.append_altered_record()
    source = database.source
    source.run_sql("CREATE DATABASE copy OID 30000 TEMPLATE postgres STRATEGY FILE_COPY")
    # Without a full-page image, the versions of the copy continue from the altered page.
    set_full_page_writes(source, "off")
    # A merge creates an image after 256 deltas. An INSERT sets no hint bits.
    source.run_sql("INSERT INTO account VALUES (NULL);" * 270, "copy")
    set_full_page_writes(source, "on")
    database.append_evidence()
    copied_relation = database.relation.replace("/5/", "/30000/")
    summarized_lsn = append_tables_until_summarized(database, copied_relation)
    restart_with_empty_disk(database.cluster)
    database.cluster.deactivate_hook(VERIFIER_HOOK)
    database.wait_for_quarantine(altered_lsn)
    assert database.read_page_state(summarized_lsn) == "intact"
    assert database.read_page_state(summarized_lsn, copied_relation) == "quarantined"


@open_bug("bug-quarantine-outlasts-wrong-summary")
def test_quarantine_ends_after_the_removal_of_the_summary_with_the_wrong_image(cluster):
    cluster.activate_hook(REPLAY_HOOK)
    cluster.run("database", "create", "db", "--shards=1")
    wal, key = WalGenerator(), make_key(0)
    with open_client(cluster) as client:
        database = client.open_database("db")
        writer = database.open_writer()
        for _ in range(200):  # The defect affects some of the deltas. 256 would yield an image.
            wal.append_page_delta(key)
        expected_pages = dict(wal.pages)

        def append_images(_index):
            for block in range(1, 129):
                wal.append_page_image(make_key(block))
            writer.append(wal.take_chunk())

        append_until_summarized(cluster, RELATION, append_images)
        cluster.deactivate_hook(REPLAY_HOOK)
        cluster.activate_hook("hold.storage.flush")  # The rebuild of a key starts with a flush.
        append_images(0)
        assert count_wrong_pages(database, expected_pages, wal.end_lsn) == 1
    # One window has the whole log, so the audit reads the summary.
    result = cluster.run("--json", "audit", "db", "--window-kib=65536", check=False)
    assert json.loads(result.stdout)["finding_count"] == 1
    command = ["page", "get", "db", f"--relation={RELATION}", "--block=0"]
    command.append(f"--lsn={format_lsn(wal.end_lsn)}")
    error_text = cluster.run(*command, check=False).stderr
    assert b"corruption" in error_text and b"evidence=audit" in error_text

    # The rebuild of any other key removes the summaries too.
    cluster.erase_disk("shard-1")
    for path in list_objects(cluster, "summary"):
        path.unlink()
    cluster.deactivate_hook("hold.storage.flush")
    cluster.start_node("shard-1")
    wait_for_promise(
        lambda: cluster.run(*command, check=False).stdout == expected_pages[key],
        "the page is served",
        timeout_seconds=20,
    )
