"""The error codes of the protocol, and the exception that carries one."""

from enum import IntEnum


class ErrorCode(IntEnum):
    INVALID_ARGUMENT = 1
    NOT_FOUND = 2
    ALREADY_EXISTS = 3
    UNAVAILABLE = 4
    TIMEOUT = 5
    WRONG_SHARD = 6
    NOT_LEADER = 7
    FENCED = 8
    LSN_TOO_OLD = 9
    INVALID_WAL = 10
    CORRUPTION = 11
    IO_ERROR = 12
    CONFLICT = 13
    OVERLOADED = 14
    UNAUTHENTICATED = 15
    PERMISSION_DENIED = 16
    UNSUPPORTED_FORMAT = 17


class ErrorReason(IntEnum):
    NONE = 0
    OUTSIDE_TOKEN_VALIDITY = 3


# The same request can succeed later or at another node.
TRANSIENT_CODES = frozenset(
    {
        ErrorCode.UNAVAILABLE,
        ErrorCode.TIMEOUT,
        ErrorCode.WRONG_SHARD,
        ErrorCode.NOT_LEADER,
        ErrorCode.OVERLOADED,
    }
)


class PagestoreError(Exception):
    def __init__(self, code: ErrorCode, message: str, reason: int = ErrorReason.NONE) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.reason = reason

    def __str__(self) -> str:
        return f"{self.code.name.lower().replace('_', ' ')}: {self.message}"
