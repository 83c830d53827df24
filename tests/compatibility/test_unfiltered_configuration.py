"""Release 0.2.0 has stored configuration files whole, with comments that can be secrets."""

import subprocess

import pytest

from tests.compatibility.test_released_import import ARCHIVE
from tests.support.cluster import Cluster
from tests.support.open_bugs import check_promise, open_bug

COMMENT = b"PostgreSQL Client Authentication Configuration File"
BACKUP_FILE_DIRECTORY = "0/9"


@pytest.fixture
def run_with_read_token(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        token_path = tmp_path / "read.token"
        options = ["--database=db", "--scope=read", f"--output-file={token_path}"]
        cluster.run("token", "create", *options)
        yield lambda *arguments: cluster.run(f"--token-file={token_path}", *arguments, check=False)


def test_restore_filters_the_stored_files(run_with_read_token, tmp_path):
    directory = tmp_path / "restored"
    result = run_with_read_token("restore", "db", f"--output-directory={directory}")
    assert result.returncode == 0, result.stderr
    assert "local all all trust" in (directory / "pg_hba.unconfirmed.conf").read_text()
    assert not [p for p in directory.rglob("*") if p.is_file() and COMMENT in p.read_bytes()]


@open_bug("bug-earlier-imports-keep-secrets")
def test_read_token_gets_no_unfiltered_page(run_with_read_token):
    for number in range(1, 10):
        options = [f"--relation={BACKUP_FILE_DIRECTORY}/{number}", "--block=0"]
        page = run_with_read_token("page", "get", "db", *options).stdout
        check_promise(COMMENT not in page, f"the stored file {number} has its comments")
