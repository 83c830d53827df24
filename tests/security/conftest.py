import contextlib
import resource

import pytest

from tests.security import wire


class SecuredCluster:
    """A small cluster with the databases a and b."""

    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.stack = stack
        self.ca_file = cluster.directory / "credentials/ca.crt"
        self.context = wire.create_tls_context(self.ca_file)
        self.addresses = {node.role: node.address for node in cluster.list_nodes()}
        self.ids = {
            name: cluster.run_json("database", "create", name, "--shards=1")["id"] for name in "ab"
        }

    def create_token(self, scopes, database=None, *options):
        options = [*options, f"--database={database}"] if database else options
        return self.cluster.run_json("token", "create", f"--scope={scopes}", *options)["token"]

    def connect(self, role, token):
        return self.connect_to_address(self.addresses[role], token)

    def connect_to_address(self, address, token):
        connection = wire.Connection(address, self.context, token)
        return self.stack.enter_context(contextlib.closing(connection))

    def run_with_token(self, token, *arguments):
        """Returns the standard error of a command that fails, or an empty string."""
        self.cluster.environment["PAGESTORE_TOKEN"] = token
        result = self.cluster.run(*arguments, check=False)
        del self.cluster.environment["PAGESTORE_TOKEN"]
        return result.stderr.decode() if result.returncode else ""


@pytest.fixture
def raised_descriptor_limit():
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))


@pytest.fixture
def secured(start_cluster, raised_descriptor_limit):
    options = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"]
    with contextlib.ExitStack() as stack:
        yield SecuredCluster(start_cluster(*options), stack)
