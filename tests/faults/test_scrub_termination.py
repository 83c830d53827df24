"""A scrub ends although the routes change while it runs."""

import itertools
import json

from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until


def test_scrub_ends_during_database_creations(start_cluster, create_client):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    database.append_pages(256)  # The pass over a journal then takes 2 s at 1 MiB/s.
    numbers = itertools.count()

    def has_ended_after_creation():
        cluster.run("database", "create", f"db{next(numbers)}", "--shards=1")
        return scrub.poll() is not None

    scrub = cluster.start_command("scrub", "--rate-mib=1")
    wait_until(has_ended_after_creation, "scrub has ended", 25)
    assert scrub.returncode == 0
    assert not json.loads(scrub.communicate()[0])["findings"]
