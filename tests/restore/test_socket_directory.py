"""A restored server creates no socket or lock file in the data directory of its source."""

import pytest

from tests.restore.test_configuration import restore_after
from tests.support import postgres

__all__ = ["restore_after"]


@pytest.mark.parametrize(
    ("source_value", "expected_value"),
    [("{source}", "."), ('/tmp, "{source}/sockets"', "/tmp,."), ("/tmp/", "/tmp/"), (".", ".")],
)
def test_socket_is_not_in_the_source_directory(
    start_server, restore_after, source_value, expected_value
):
    server = start_server()
    server.add_settings(
        {"unix_socket_directories": source_value.format(source=server.data_directory)}
    )
    with restore_after(server, "") as restored:
        options = ["-D", restored.data_directory, "-C", "unix_socket_directories"]
        assert postgres.run_program("postgres", *options)[0].strip() == expected_value
        if expected_value == ".":
            options = ["-D", restored.data_directory, "-l", restored.log_path]
            postgres.run_program("pg_ctl", *options, "-o", "-p 5433 --listen_addresses=", "start")
            try:
                assert list(server.data_directory.glob(".s.PGSQL.5433*")) == []
            finally:
                postgres.run_program("pg_ctl", *options, "stop")
