"""A token stays with its renamed database, under the name for which it was issued."""

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-token-cannot-restore-renamed-database")
def test_token_restores_its_renamed_database(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "shop", "--shards=1", "--initdb")
    token_path = tmp_path / "shop.token"
    cluster.run("token", "create", "--database=shop", "--scope=read", f"--output-file={token_path}")
    token_option = f"--token-file={token_path}"
    cluster.run("database", "rename", "shop", "store")
    cluster.run(token_option, "page", "get", "shop", "--relation=1663/5/1259", "--block=0")

    output_option = f"--output-directory={tmp_path}/restored"
    result = cluster.run(token_option, "restore", "shop", output_option, check=False)
    check_promise(result.returncode == 0, result.stderr.decode())
