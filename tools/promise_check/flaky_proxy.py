"""Forwards HTTP requests to a loopback port, and makes the outcome of some of them ambiguous.

Usage: flaky_proxy.py LISTEN_PORT UPSTREAM_PORT SETTINGS_FILE
While SETTINGS_FILE exists, it has the probability that a request is refused, executed without a
reply, or executed up to 8 s after its connection has been closed. Requests that only read have a
fifth of that probability.
"""

import asyncio
import random
import re
import sys
from pathlib import Path

listen_port, upstream_port, settings_file = int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3])


async def forward_replies(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while data := await reader.read(1 << 20):
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


def load_probability() -> float:
    try:
        return float(settings_file.read_text())
    except (OSError, ValueError):
        return 0


async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    upstream_writer = None
    try:
        upstream_reader, upstream_writer = await asyncio.open_connection(
            "127.0.0.1", upstream_port, limit=1 << 20
        )
        reply_task = asyncio.create_task(forward_replies(upstream_reader, writer))
        while True:
            header, expect_count = re.subn(
                rb"(?i)expect: 100-continue\r\n", b"", await reader.readuntil(b"\r\n\r\n")
            )
            if expect_count:
                writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            length = re.search(rb"(?i)\r\ncontent-length: (\d+)", header)
            body = await reader.readexactly(int(length[1])) if length else b""
            is_write = header.startswith((b"PUT", b"DELETE")) or re.search(
                rb"request_?(Put|Delete|put|delete)", body[:20000]
            )
            if random.random() >= load_probability() * (1 if is_write else 0.2):
                upstream_writer.write(header + body)
                await upstream_writer.drain()
                continue
            reply_task.cancel()
            outcome = random.choice(["refused", "lost_reply", "late", "late"])
            print(outcome, header.partition(b" HTTP")[0].decode()[:120], flush=True)
            if outcome != "lost_reply":
                writer.close()
            if outcome != "refused":
                await asyncio.sleep(
                    random.uniform(0, random.choice([0.05, 1, 8])) * (outcome == "late")
                )
                upstream_writer.write(header + body)
                await upstream_writer.drain()
                await asyncio.sleep(0)
                await upstream_reader.read(1)
            break
    except (OSError, asyncio.IncompleteReadError):
        pass
    writer.close()
    if upstream_writer:
        upstream_writer.close()


async def main() -> None:
    await (
        await asyncio.start_server(
            handle_connection, "0.0.0.0", listen_port, limit=1 << 20, backlog=2048
        )
    ).serve_forever()


asyncio.run(main())
