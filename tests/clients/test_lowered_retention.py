"""A client whose cached route precedes a recovery of the metadata."""

import dataclasses

from tests.support.wal_generator import WalGenerator, make_key


def test_read_succeeds_once_the_retention_lsn_is_lower(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    wal.append_page_image(make_key(0))
    lsn = database.open_writer().append(wal.take_chunk())
    route = database.get_route()
    database._routes.route = dataclasses.replace(
        route, retention_lsn=lsn + 8, revision=route.revision - 1
    )
    assert database.get_page(make_key(0), lsn).is_present
