"""HTTP proxies that damage or delay requests."""

import contextlib
import email.message
import http.client
import http.server
import threading
import time
from collections.abc import Callable

# Sends the request with the given body, and returns the status and the body of the response.
Sender = Callable[[bytes], tuple[int, bytes]]


class HttpProxy(http.server.ThreadingHTTPServer):
    """Forwards requests from a free loopback port to target_address."""

    request_queue_size = 128

    def __init__(self, target_address: str) -> None:
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.target_address = target_address
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def refuse_request(self, _headers: email.message.Message) -> tuple[int, bytes] | None:
        """Returns the response to a request that must not be forwarded."""
        return None

    def forward_request(self, _path: str, body: bytes, send: Sender) -> tuple[int, bytes]:
        return send(body)

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class DamagingUploadProxy(HttpProxy):
    """Damages the first attempt of each upload."""

    def __init__(self, target_address: str) -> None:
        # The server's answer to each damaged upload, by path.
        self.damaged_statuses: dict[str, int] = {}
        super().__init__(target_address)

    def forward_request(self, path: str, body: bytes, send: Sender) -> tuple[int, bytes]:
        if not body or path in self.damaged_statuses:
            return send(body)
        damaged_body = bytearray(body)
        damaged_body[len(body) // 2] ^= 1
        self.damaged_statuses[path], content = send(bytes(damaged_body))
        return self.damaged_statuses[path], content


class DelayingProxy(HttpProxy):
    """Delays each request, and records the paths of the objects that are read."""

    def __init__(self, target_address: str, delay_seconds: float) -> None:
        self.read_paths: list[str] = []
        self._delay_seconds = delay_seconds
        super().__init__(target_address)

    def forward_request(self, path: str, body: bytes, send: Sender) -> tuple[int, bytes]:
        time.sleep(self._delay_seconds)
        status, content = send(body)
        if content and not body and "?list-type=" not in path:
            self.read_paths.append(path)
        return status, content


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: HttpProxy

    def _send_to_target(self, body: bytes) -> tuple[int, bytes]:
        with contextlib.closing(http.client.HTTPConnection(self.server.target_address)) as target:
            target.request(self.command, self.path, body, dict(self.headers))
            response = target.getresponse()
            return response.status, response.read()

    def _forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        refusal = self.server.refuse_request(self.headers)
        status, content = refusal or self.server.forward_request(
            self.path, body, self._send_to_target
        )
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = _forward_request  # noqa: N815

    def log_message(self, *_: object) -> None:
        pass
