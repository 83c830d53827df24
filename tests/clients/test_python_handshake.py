"""A new Python client connects although its TLS handshake exceeds the silence limit."""

from tests.faults.recovering import SMALL_CLUSTER
from tests.support.client_network import ClientNetwork


def test_python_client_connects_at_a_round_trip_above_one_second(
    network, start_cluster, create_client
):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    with ClientNetwork(cluster) as client_network:
        client = create_client(cluster, retry_seconds=60)
        client_network.set_round_trip(1.05)
        database = client_network.call_function(client.open_database, "db")
        assert database.get_route().name == "db"
