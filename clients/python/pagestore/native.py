"""The declarations of pagestore/pagestore.h, and calls that raise their errors."""

import ctypes
import threading
import weakref
from collections.abc import Callable, Generator
from ctypes import (
    POINTER,
    Structure,
    c_bool,
    c_char,
    c_char_p,
    c_size_t,
    c_uint16,
    c_uint32,
    c_uint64,
    c_void_p,
)
from pathlib import Path
from struct import Struct

from .errors import ErrorCode, PagestoreError

PROTOCOL_VERSION = 9
FORK_ID_LAYOUT = Struct("=IIIB3x")
PAGE_KEY_LAYOUT = Struct("=IIIB3xI")
FORK_SIZE_LAYOUT = Struct("=I?3x")

_LIBRARY_NAME = "libpagestore.so.0"
_InterruptCheck = ctypes.CFUNCTYPE(c_bool, c_void_p)


class _Context(Structure):
    _fields_ = [
        ("is_interrupted", _InterruptCheck),
        ("interrupt_argument", c_void_p),
        ("error_reason", c_uint32),
        ("error_message", c_char * 4096),
    ]


class _Buffer(Structure):
    _fields_ = [("bytes", c_void_p), ("byte_count", c_size_t)]


class Options(Structure):
    _fields_ = [
        ("seed_addresses", c_char_p),
        ("ca_file", c_char_p),
        ("token_file", c_char_p),
        ("token", c_char_p),
        ("cluster_uuid", c_char_p),
        ("retry_timeout_ms", c_uint64),
    ]


class Cursor(Structure):
    _fields_ = [
        ("end_lsn", c_uint64),
        ("last_record_lsn", c_uint64),
        ("last_record_crc", c_uint32),
        ("timeline", c_uint32),
        ("system_identifier", c_uint64),
        ("segment_size", c_uint32),
        ("major_version", c_uint16),
        ("has_hint_logging", c_bool),
        ("tracks_commit_timestamps", c_bool),
        ("has_imageless_hints", c_bool),
        ("consistent_lsn", c_uint64),
    ]


_HANDLE, _NEW_HANDLE, _LSN_POINTER = c_void_p, POINTER(c_void_p), POINTER(c_uint64)
_ARRAY = (c_void_p, c_size_t)
# Without the prefix of each name, and without the context.
_ARGUMENT_TYPES: dict[str, list[object]] = {
    "create_client": [POINTER(Options), _NEW_HANDLE],
    "get_cluster_uuid": [_HANDLE, POINTER(_Buffer)],
    "list_databases": [_HANDLE, POINTER(_Buffer)],
    "open_database": [_HANDLE, c_char_p, c_uint64, _NEW_HANDLE],
    "get_route": [_HANDLE, POINTER(_Buffer)],
    "get_log_status": [_HANDLE, POINTER(_Buffer)],
    "get_commit_lsn": [_HANDLE, _LSN_POINTER],
    "get_pages": [_HANDLE, *_ARRAY, c_uint64, c_void_p, POINTER(c_bool)],
    "get_fork_sizes": [_HANDLE, *_ARRAY, c_uint64, c_void_p],
    "open_writer": [_HANDLE, c_uint32, _NEW_HANDLE, POINTER(Cursor)],
    "append_chunk": [_HANDLE, c_uint64, *_ARRAY, *_ARRAY, _LSN_POINTER],
    "create_wal_cutter": [
        *_ARRAY,
        c_uint64,
        _LSN_POINTER,
        c_uint32,
        c_uint32,
        c_size_t,
        _NEW_HANDLE,
    ],
    "cut_wal_chunk": [_HANDLE, _LSN_POINTER, POINTER(c_size_t)],
}


def _load_library() -> ctypes.CDLL:
    """The package in a source tree uses its build/. An installed one asks the dynamic loader."""
    directory = Path(__file__).resolve().parent
    is_in_source_tree = directory.match("clients/python/pagestore")
    name = (
        str(directory.parents[2] / "build" / _LIBRARY_NAME) if is_in_source_tree else _LIBRARY_NAME
    )
    try:
        loaded_library = ctypes.CDLL(name)
    except OSError as error:
        action = "run `make build`" if is_in_source_tree else "install the package libpagestore0"
        raise ImportError(f"{error}; {action}") from error
    if (version := loaded_library.pagestore_get_protocol_version()) != PROTOCOL_VERSION:
        raise ImportError(f"{name} has protocol_version={version}, expected {PROTOCOL_VERSION}")
    for suffix, types in _ARGUMENT_TYPES.items():
        getattr(loaded_library, f"pagestore_{suffix}").argtypes = [*types, POINTER(_Context)]
    return loaded_library


library = _load_library()


class Handle:
    """Owns the pointer that a call stores in _as_parameter_, which ctypes passes in its place."""

    def __init__(self, free_handle: Callable[[c_void_p], object]) -> None:
        self._as_parameter_ = c_void_p()
        self.output = ctypes.byref(self._as_parameter_)
        # At exit, a daemon thread can still be in a call. The library stops its own threads.
        weakref.finalize(self, free_handle, self._as_parameter_).atexit = False


def check_unsigned(name: str, number: int, bit_count: int = 64) -> int:
    """Returns number. ctypes would truncate it silently."""
    if not 0 <= number < 1 << bit_count:
        raise ValueError(f"{name}={number} is not an unsigned {bit_count}-bit integer")
    return number


def check_text(name: str, text: bytes) -> bytes:
    """Returns text. The library would ignore the part after a NUL."""
    if b"\0" in text:
        raise PagestoreError(ErrorCode.INVALID_ARGUMENT, f"{name} contains a NUL character")
    return text


def convert_buffer(buffer: bytes) -> bytes:
    """Copies any other bytes-like object. bytes() alone would turn an integer into zeros."""
    return buffer if isinstance(buffer, bytes) else bytes(memoryview(buffer))


def _catch_signal_exceptions(exceptions: list[BaseException]) -> Generator[bool, None, None]:
    """Yields whether a signal handler has raised an exception.

    Handlers run as soon as the library calls back into Python. A generator resumes within its try
    statement, whereas a function would get the exception before that, and ctypes would discard it.
    """
    try:
        yield False
        while True:
            yield False
    except GeneratorExit:
        raise
    except BaseException as exception:
        exceptions.append(exception)
    yield True


def call_function(function: Callable[..., int], *arguments: object) -> None:
    """Releases the GIL during the call. An exception of a signal handler cancels it."""
    context = _Context()
    exceptions: list[BaseException] = []
    if threading.current_thread() is threading.main_thread():
        generator = _catch_signal_exceptions(exceptions)
        next(generator)
        context.is_interrupted = _InterruptCheck(generator.send)
        status = function(*arguments, context)
        generator.close()
    else:
        status = function(*arguments, context)
    if exceptions:
        raise exceptions.pop()
    if status != 0:
        message = context.error_message.decode(errors="surrogateescape")
        raise PagestoreError(ErrorCode(status), message, context.error_reason)


def create_client(options: Options, former_handle: Handle | None) -> Handle:
    """The new client has the credentials of former_handle, if there is one."""
    handle = Handle(library.pagestore_free_client)
    function = library.pagestore_recreate_client
    function.argtypes = [_HANDLE, POINTER(Options), _NEW_HANDLE, POINTER(_Context)]
    call_function(function, former_handle, options, handle.output)
    return handle


def fetch_buffer(function: Callable[..., int], handle: Handle) -> bytes:
    buffer = _Buffer()
    try:
        call_function(function, handle, buffer)
        return ctypes.string_at(buffer.bytes, buffer.byte_count)
    finally:
        library.pagestore_free_buffer(ctypes.byref(buffer))
