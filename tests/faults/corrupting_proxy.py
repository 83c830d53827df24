"""A TCP proxy that flips bits in both directions."""

import contextlib
import random
import socket
import threading


class CorruptingProxy:
    """Forwards listen_host:port to 127.0.0.1:port, and corrupts a share of the segments."""

    def __init__(self, listen_host: str, port: int) -> None:
        self.corruption_probability = 0.0
        self.flip_count = 0
        self._port = port
        self._random = random.Random(port)
        self._listener = socket.create_server((listen_host, port))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._serve_client, args=(client,), daemon=True).start()

    def _serve_client(self, client: socket.socket) -> None:
        address = ("127.0.0.1", self._port)
        with client, contextlib.suppress(OSError), socket.create_connection(address) as server:
            replies = threading.Thread(target=self._forward, args=(server, client), daemon=True)
            replies.start()
            self._forward(client, server)
            replies.join()

    def _forward(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while segment := bytearray(source.recv(65536)):
                if self._random.random() < self.corruption_probability:
                    segment[self._random.randrange(len(segment))] ^= 1 << self._random.randrange(8)
                    self.flip_count += 1
                destination.sendall(segment)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
