"""A server runs without postgresql.auto.conf, so its backup can lack that file."""

import subprocess

import pytest

from tests.oracle.sources import insert_note
from tests.support import postgres
from tests.support.open_bugs import BrokenPromiseError


@pytest.mark.parametrize("has_file", [True, False])
def test_restore_turns_ssl_off_if_the_key_was_skipped(sources, has_file):
    server = sources.start_primary()
    server.stop()
    options = [
        "-x509",
        "-nodes",
        "-subj",
        "/CN=shop",
        "-keyout",
        "server.key",
        "-out",
        "server.crt",
    ]
    subprocess.run(["openssl", "req", "-new", *options], cwd=server.data_directory, check=True)
    postgres.grant_to_server_user(server.data_directory)
    server.add_settings({"ssl": "on"})
    if not has_file:
        (server.data_directory / "postgresql.auto.conf").unlink()
    server.start()
    sources.import_server(server)
    insert_note(server, "last")
    sources.append_wal(server.wal_directory)
    try:
        assert sources.query_restore("SHOW ssl") == "off"
    except RuntimeError as error:
        assert "private key file" in str(error)
        raise BrokenPromiseError(error) from error
