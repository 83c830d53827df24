"""Valid WAL whose images differ from the result of redo; see journal/primary-masks.md."""

import pytest

from tests.oracle.recording import Recording

CHECKSUMS = ("--data-checksums",)
# The scan sets a hint bit of the new row, which logs an image of the page.
LOG_HINT_IMAGE = "INSERT INTO items VALUES (9); CHECKPOINT; TABLE items"


def check_recording(server, recording, create_database, evidence):
    lsn = server.mark_lsn()
    server.stop()
    assert recording.measure_detection()["checks"][evidence]["count"] > 0
    create_database(recording, 2, 1).ingest_and_compare([lsn])


@pytest.mark.parametrize("change", ["DELETE FROM items", "UPDATE items SET id = 2"])
def test_lock_on_a_frozen_row_with_a_combo_command_id(start_server, create_database, change):
    server = start_server(initdb_options=CHECKSUMS)
    recording = Recording.start(server)
    server.run_sql(
        f"""CREATE TABLE items (id int);
        BEGIN; INSERT INTO items VALUES (1); SAVEPOINT s; {change}; ROLLBACK TO s; COMMIT;
        VACUUM FREEZE items;
        SELECT FROM items FOR KEY SHARE;
        {LOG_HINT_IMAGE}"""
    )
    check_recording(server, recording, create_database, "hint_image")


def test_insertion_into_a_page_that_pg_surgery_has_emptied(start_server, create_database):
    server = start_server(initdb_options=CHECKSUMS)
    recording = Recording.start(server)
    server.run_sql(
        f"""CREATE EXTENSION pg_surgery;
        CREATE TABLE items AS SELECT 1 id;
        SELECT heap_force_kill('items', ARRAY['(0,1)'::tid]);
        VACUUM (TRUNCATE off) items;
        {LOG_HINT_IMAGE}"""
    )
    check_recording(server, recording, create_database, "hint_image")


@pytest.mark.parametrize("event", ["promotion", "crash"])
@pytest.mark.parametrize(("old_value", "new_value"), [("off", "on"), ("on", "off")])
def test_recovery_with_another_wal_log_hints(
    start_server, promote_standby, create_database, event, old_value, new_value
):
    server = start_server({"wal_log_hints": old_value})
    recording = Recording.start(server)
    server.run_sql("CREATE TABLE items AS SELECT 1 id; VACUUM items")
    if event == "promotion":
        server, recording = promote_standby(server, recording, {"wal_log_hints": new_value})
    else:
        server.mark_lsn()
        server.crash()
        server.add_settings({"wal_log_hints": new_value})
        server.start()
    server.run_sql("CHECKPOINT; UPDATE items SET id = 2; VACUUM items")
    check_recording(server, recording, create_database, "previous_lsn")


def test_verification_images_after_gist_deletions(start_server):
    server = start_server({"wal_consistency_checking": "gist"})
    recording = Recording.start(server)
    insertion = "INSERT INTO items SELECT point(id, id) FROM generate_series(1, 400) id"
    server.run_sql(
        f"""CREATE TABLE items (location point);
        CREATE INDEX ON items USING gist (location);
        {insertion}; DELETE FROM items WHERE location[0]::int % 2 = 0; VACUUM items; {insertion}"""
    )
    server.mark_lsn()
    server.stop()
    assert recording.measure_detection()["checks"]["verification_image"]["count"] > 400
