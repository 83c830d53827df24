"""The state that an import of release 0.2.0 has left if it was killed before its first chunk."""

from tests.oracle.conftest import cluster, scratch_directory, sources
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["cluster", "scratch_directory", "sources"]


@open_bug("bug-damaged-early-import-is-valid")
def test_page_of_the_missing_backup_is_not_served_as_zeros(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    # That release has first created an ordinary database.
    sources.run_command("database create", "--shards=1")
    sources.append_wal(backup_directory / "pg_wal")
    result = sources.run_command("page get", "--relation=1664/0/1262", "--block=0", check=False)
    check_promise(result.returncode != 0 or any(result.stdout), "pg_database is served as zeros")
