"""A standby's backup can start at the checkpoint of an earlier backup of its primary."""

import pytest

from tests.oracle.sources import NOTES_QUERY, insert_note, wait_for_replay
from tests.support import postgres
from tests.support.open_bugs import check_promise
from tests.support.postgres import PostgresServer


@pytest.mark.parametrize("has_primary_backup", [False, True])
def test_lsn_before_the_end_of_a_standby_backup_is_refused(sources, has_primary_backup):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    insert_note(primary, "early")
    if has_primary_backup:
        sources.take_backup(primary)
    else:
        primary.run_sql("CHECKPOINT")
    early_lsn = postgres.format_lsn(primary.mark_lsn())
    early_time = primary.run_sql("SELECT pg_sleep(1.2); SELECT clock_timestamp()")
    late_lsn = insert_note(primary, "late")
    wait_for_replay(standby, late_lsn)
    sources.import_server(standby)
    sources.wait_for_log(sources.start_follower(standby), insert_note(primary, "last"))

    wrong_answers = []
    relation_number = primary.run_sql("SELECT pg_relation_filenode('event')")
    key_options = [f"--relation=1663/5/{relation_number}", "--fork=main", "--block=0"]
    page = sources.run_command("page get", *key_options, f"--lsn={early_lsn}", check=False)
    if b"late" in page.stdout:
        wrong_answers.append(f"page get --lsn={early_lsn} has the later row")
    for target_option in (f"--lsn={early_lsn}", f"--time={early_time}"):
        directory = sources.make_path()
        options = [target_option, f"--output-directory={directory}"]
        result = sources.run_command("restore", *options, check=False)
        if result.returncode != 0:
            assert b"LSN too old" in result.stderr
            continue
        postgres.grant_to_server_user(directory)
        with PostgresServer(directory) as server:
            server.start()
            if (notes := server.run_sql(NOTES_QUERY)) != "early":
                wrong_answers.append(f"restore {target_option} has notes={notes}")
    check_promise(not wrong_answers, "; ".join(wrong_answers))
