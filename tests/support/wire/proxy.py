"""Observes and alters the frames between clients and a cluster with --plaintext --workers=1."""

import asyncio
import contextlib
import dataclasses
import io
from collections.abc import Callable
from typing import Any

from pagestore.codec import decode_payload

from tests.support.client_network import ClientNetwork
from tests.support.cluster import Cluster
from tests.support.wire.encoder import encode_payload
from tests.support.wire.frames import HEADER_BYTES, REPLY_TYPE, Frame, encode_frame, read_frame
from tests.support.wire.messages import Request

CLUSTER_OPTIONS = ["--plaintext", "--controllers=1", "--shard-servers=1", "--workers=1"]


class FrameProxy(ClientNetwork):
    """Replaces each request of request_class, and each reply to one, by a function's result."""

    def __init__(
        self,
        cluster: Cluster,
        request_class: type[Request[Any]],
        alter_request: Callable[[Any, int], Any] = lambda request, _request_id: request,
        alter_reply: Callable[[Any], Any] = lambda reply: reply,
    ) -> None:
        super().__init__(cluster)
        self._request_class = request_class
        self._alter_request = alter_request
        self._alter_reply = alter_reply
        self._request_ids: set[tuple[str, int]] = set()

    def _alter_frame(self, name: str, frame: Frame) -> Frame:
        request_class, payload = self._request_class, frame.payload
        if frame.type == request_class.frame_type:
            self._request_ids.add((name, frame.request_id))
            request = self._alter_request(decode_payload(request_class, payload), frame.request_id)
            payload = encode_payload(request_class, request)
        elif frame.type == REPLY_TYPE and (name, frame.request_id) in self._request_ids:
            self._request_ids.remove((name, frame.request_id))
            reply = self._alter_reply(decode_payload(request_class.reply_type, payload))
            payload = encode_payload(request_class.reply_type, reply)
        return dataclasses.replace(frame, payload=payload)

    async def _forward_bytes(
        self,
        name: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        is_download: bool,
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await reader.readexactly(HEADER_BYTES)
                payload = await reader.readexactly(int.from_bytes(header[4:8], "little"))
                frame = read_frame(io.BytesIO(header + payload).read)
                writer.write(encode_frame(self._alter_frame(name, frame)))
                await writer.drain()
