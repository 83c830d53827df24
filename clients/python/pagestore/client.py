"""The entry point: a cluster, reached through its controllers."""

import math
import os
from collections.abc import Sequence
from pathlib import Path
from typing import cast

from .codec import decode_payload
from .credentials import Credentials
from .database import Database
from .messages import DatabaseSummary
from .native import Handle, Options, check_text, create_client, fetch_buffer, library


def _validate_address(address: str) -> None:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"address {address!r} is not HOST:PORT")


class Client:
    """Threads may share a client and its databases. A writer is for one thread at a time.

    seed_addresses are the HOST:PORT of the controllers, optionally followed by shard servers; a
    string may separate them by commas. Without credentials, connections are plaintext and limited
    to loopback. Each call ends within retry_seconds. It retries transient failures, and then raises
    their cause.
    """

    def __init__(
        self,
        seed_addresses: str | Sequence[str],
        credentials: Credentials | None,
        retry_seconds: float = 30,
    ) -> None:
        if isinstance(seed_addresses, str):
            seed_addresses = seed_addresses.split(",")
        if not seed_addresses:
            raise ValueError("seed_addresses is empty")
        if not retry_seconds > 0:
            raise ValueError(f"retry_seconds={retry_seconds} is not positive")
        for address in seed_addresses:
            _validate_address(address)
        self._options = Options(retry_timeout_ms=math.ceil(min(1000 * retry_seconds, 1 << 63)))
        texts = {"seed_addresses": ",".join(seed_addresses)}
        if credentials:
            os.stat(credentials.ca_file)  # Reports a wrong path now, and not in the first call.
            paths = {"ca_file": credentials.ca_file, "token_file": credentials.token_file}
            texts |= {name: str(Path(path).absolute()) for name, path in paths.items() if path}
            texts["token"] = credentials.token
        for name, text in texts.items():
            setattr(self._options, name, check_text(name, os.fsencode(text or "")))
        self._handles_by_process_id: dict[int, Handle] = {}
        self._last_handle: Handle | None = None  # Has the last valid content of the credentials.

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections and the writers. Any other later call connects again."""
        if handle := self._handles_by_process_id.pop(os.getpid(), None):
            library.pagestore_stop_client(handle)

    def list_databases(self) -> list[DatabaseSummary]:
        """Returns all databases in the order of their names. Needs the scope `monitor`."""
        payload = fetch_buffer(library.pagestore_list_databases, self._get_handle())
        self._record_cluster_uuid()
        return cast(list[DatabaseSummary], decode_payload(list[DatabaseSummary], payload))

    def open_database(self, name: str, database_id: int = 0) -> Database:
        """Unless database_id is 0, the database must have it, and the call needs no etcd."""
        database = Database(self._get_handle, name, database_id)
        self._record_cluster_uuid()
        return database

    def _get_handle(self) -> Handle:
        """Creates the library's client on first use, and again after close or fork."""
        if handle := self._handles_by_process_id.get(os.getpid()):
            return handle
        handle = self._last_handle = create_client(self._options, self._last_handle)
        return self._handles_by_process_id.setdefault(os.getpid(), handle)

    def _record_cluster_uuid(self) -> None:
        """Restricts the later handles to the cluster of the first."""
        if not self._options.cluster_uuid:
            uuid = fetch_buffer(library.pagestore_get_cluster_uuid, self._get_handle())
            self._options.cluster_uuid = uuid
