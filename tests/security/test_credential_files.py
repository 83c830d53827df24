"""A node uses only credential files that are private and valid for its host."""

import shutil
from pathlib import Path

from tests.support.cluster import wait_until


def issue_credentials(cluster, host, output_directory):
    options = [f"--host={host}", f"--output-directory={output_directory}"]
    cluster.run("credentials", "issue", "extra", *options)
    return output_directory


def test_node_refuses_an_etcd_key_that_all_users_may_read(cluster, tmp_path):
    directory = issue_credentials(cluster, "127.0.0.1", tmp_path / "credentials")
    for suffix in ("crt", "key"):
        shutil.copy(directory / f"node.{suffix}", directory / f"etcd-client.{suffix}")
    (directory / "etcd-client.key").chmod(0o644)
    template = cluster.get_node("controller-1")
    assert cluster.start_extra_node(template, "extra", f"--credentials={directory}").wait(30) != 0
    assert "etcd-client.key is a secret" in (cluster.directory / "logs/extra.extra").read_text()


def test_node_keeps_its_certificate_if_the_new_one_is_for_another_host(cluster, tmp_path):
    cluster.run("database", "create", "db", "--shards=1")
    directory = issue_credentials(cluster, "127.0.0.2", tmp_path / "credentials")
    shutil.copytree(directory, cluster.directory / "credentials/node", dirs_exist_ok=True)
    log_path = Path(cluster.get_node("controller-1").log_file)

    def has_refused_certificate():
        cluster.show_database("db")
        return "is not valid for the advertised host" in log_path.read_text()

    wait_until(has_refused_certificate, "the controller has read the new files")
    cluster.show_database("db")
