"""An HTTP proxy that damages the first attempt of each upload."""

import http.client
import http.server
import threading


class DamagingUploadProxy(http.server.ThreadingHTTPServer):
    """Forwards requests from a free loopback port to target_address."""

    def __init__(self, target_address: str) -> None:
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.target_address = target_address
        self.address = f"127.0.0.1:{self.server_port}"
        # The server's answer to each damaged upload, by path.
        self.damaged_statuses: dict[str, int] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: DamagingUploadProxy

    def _forward_request(self) -> None:
        body = bytearray(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        is_damaged = bool(body) and self.path not in self.server.damaged_statuses
        if is_damaged:
            body[len(body) // 2] ^= 1
        connection = http.client.HTTPConnection(self.server.target_address)
        connection.request(self.command, self.path, bytes(body), dict(self.headers))
        response = connection.getresponse()
        content = response.read()
        connection.close()
        if is_damaged:
            self.server.damaged_statuses[self.path] = response.status
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = _forward_request  # noqa: N815

    def log_message(self, *_: object) -> None:
        pass
