"""A successor gets the settings that its data requires, also after ALTER SYSTEM."""

import pytest

from tests.support import postgres
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize(
    ("has_config_file", "has_saved_settings"),
    [
        (False, True),
        (True, False),
        (True, True),
    ],
)
def test_successor_has_enough_replication_origins(
    create_database, start_compute, has_config_file, has_saved_settings
):
    create_database()
    settings = {"config_file": "/dev/null"} if has_config_file else {}
    has_own_limit = postgres.get_major_version() >= 18
    name = "max_active_replication_origins" if has_own_limit else "max_replication_slots"
    primary = start_compute(**settings, **{name: 50})
    primary.run_sql(
        "SELECT pg_replication_origin_create('origin_' || n), "
        "pg_replication_origin_advance('origin_' || n, '0/1') FROM generate_series(1, 11) n"
    )
    if has_saved_settings:
        primary.run_sql("ALTER SYSTEM SET work_mem = '5MB'")
    try:
        successor = start_compute(**settings)
    except RuntimeError as error:
        check_promise("could not find free replication state" not in str(error), str(error))
        raise
    assert successor.run_sql("SELECT count(*) FROM pg_replication_origin_status") == [(11,)]
