"""A blocking client of pagestore. docs/clients.md shows its use."""

from .client import Client
from .credentials import Credentials
from .database import Database, Page
from .errors import ErrorCode, PagestoreError
from .keys import Fork, ForkId, PageKey, Relation, format_lsn, parse_lsn
from .wal import cut_wal_chunks
from .writer import Writer

__all__ = [
    "Client",
    "Credentials",
    "Database",
    "ErrorCode",
    "Fork",
    "ForkId",
    "Page",
    "PageKey",
    "PagestoreError",
    "Relation",
    "Writer",
    "cut_wal_chunks",
    "format_lsn",
    "parse_lsn",
]
