"""A token opens one database of a family, under whichever name that has."""

from unittest import mock

from tests.faults.recovering import append_pages, create_loaded_database
from tests.support.postgres import format_lsn


def test_tokens_stay_with_their_database_when_a_branch_replaces_its_parent(secured):
    def list_readable_names(token, names, *options):
        page_options = ["--relation=1663/5/16384", f"--block={next(iter(wal.pages)).block}"]
        errors = {
            name: secured.run_with_token(token, "page", "get", name, *page_options, *options)
            for name in names
        }
        assert all("permission denied" in error for error in errors.values() if error), errors
        return [name for name, error in errors.items() if not error]

    cluster = secured.cluster
    wal = create_loaded_database(cluster, "shop")
    cluster.run("database", "branch", "new", "--from=shop")
    parent_token, token = (
        secured.create_token("read,write,admin", name) for name in ("shop", "new")
    )
    assert list_readable_names(parent_token, ["shop", "new"]) == ["shop"]
    assert list_readable_names(token, ["shop", "new"]) == ["new"]
    for command in (["branch", "other", "--from=new"], ["rename", "new", "other"]):
        assert "permission denied" in secured.run_with_token(token, "database", *command)

    cluster.run("database", "rename", "shop", "old")
    cluster.run("database", "rename", "new", "shop")
    append_pages(cluster, "old", wal)
    parent_lsn_option = f"--lsn={format_lsn(wal.end_lsn)}"
    assert list_readable_names(parent_token, ["shop", "new"], parent_lsn_option) == ["shop"]
    assert list_readable_names(token, ["old", "new"]) == ["new"]
    renamed_token = secured.create_token("read", "shop")
    assert list_readable_names(renamed_token, ["old", "shop"]) == ["shop"]
    for presented_token, name, present_name in (
        (parent_token, "shop", "old"),
        (token, "new", "shop"),
        (renamed_token, "shop", "shop"),
    ):
        expected_id = cluster.show_database(present_name)["id"]
        with mock.patch.dict(cluster.environment, PAGESTORE_TOKEN=presented_token):
            assert cluster.show_database(name)["id"] == expected_id
