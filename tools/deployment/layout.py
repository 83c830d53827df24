"""The hosts of a deployment, with their roles, addresses and ports."""

import argparse
import dataclasses
import re

ROLES = ("control", "log", "shard", "store", "generator")
NODE_COMMANDS = {"control": "controller", "log": "log-server", "shard": "shard-server"}
ZONES = "abc"

# A node uses one port for each worker from NODE_PORT on, and the next one for HTTP.
NODE_PORT = 7100
ETCD_PORT = 7400
ETCD_PEER_PORT = 7401
GATEWAY_PORT = 7402
BACKEND_PORT = 7403
FLOOR_PORT = 7404
FORWARDING_FLOOR_PORT = 7405


@dataclasses.dataclass(frozen=True)
class Host:
    role: str
    role_index: int
    address: str
    worker_count: int

    @property
    def name(self) -> str:
        return f"{self.role}-{self.role_index + 1}"

    @property
    def zone(self) -> str:
        return ZONES[self.role_index % len(ZONES)]

    @property
    def listen_address(self) -> str:
        """Hosts with loopback addresses share one machine, and so must not listen on all."""
        return self.address if self.address.startswith("127.") else "0.0.0.0"

    @property
    def gateway_address(self) -> str:
        address = self.address if self.address.startswith("127.") else "127.0.0.1"
        return f"{address}:{GATEWAY_PORT}"

    @property
    def http_url(self) -> str:
        return f"https://{self.address}:{NODE_PORT + self.worker_count}"


def parse_roles(text: str) -> list[str]:
    """Returns the role of each host."""
    roles = []
    for group in text.split(","):
        match = re.fullmatch(rf"({'|'.join(ROLES)}):(\d+)", group)
        if not match:
            raise argparse.ArgumentTypeError(f"'{group}' is not ROLE:COUNT with a ROLE of {ROLES}")
        roles += [match[1]] * int(match[2])
    if missing_roles := [role for role in ROLES if role not in roles]:
        raise argparse.ArgumentTypeError(f"no host has the roles {missing_roles}")
    if roles.count("log") < len(ZONES):
        raise argparse.ArgumentTypeError(f"a database needs {len(ZONES)} hosts of the role log")
    return roles


def parse_host_format(text: str) -> str:
    if "{}" not in text:
        raise argparse.ArgumentTypeError(f"'{text}' lacks the placeholder {{}} for the index")
    return text


def add_layout_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--roles",
        required=True,
        type=parse_roles,
        help="in the order of the hosts, such as control:1,log:3,shard:4,store:3,generator:1",
    )
    parser.add_argument(
        "--host-format",
        required=True,
        type=parse_host_format,
        help="the name or address of a host, in which {} stands for its index",
    )
    parser.add_argument("--log-workers", type=int, default=1)
    parser.add_argument("--shard-workers", type=int, default=2)


def list_hosts(options: argparse.Namespace) -> list[Host]:
    worker_counts = {"log": options.log_workers, "shard": options.shard_workers}
    return [
        Host(
            role,
            options.roles[:index].count(role),
            options.host_format.replace("{}", str(index)),
            worker_counts.get(role, 1),
        )
        for index, role in enumerate(options.roles)
    ]
