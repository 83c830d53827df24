"""A Python client whose credential files are removed after its first call."""

import shutil

from pagestore import Client, Credentials, PagestoreError

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-python-client-needs-credential-files")
def test_client_keeps_its_credentials_after_close(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    directory = shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials")
    client = Client(cluster.list_seed_addresses(), Credentials.load_directory(directory))
    with client:
        client.open_database("db")
    shutil.rmtree(directory)
    with client:
        try:
            client.open_database("db")
        except PagestoreError as error:
            assert str(directory) in str(error)
            check_promise(False, str(error))
