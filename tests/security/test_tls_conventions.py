"""The server name and the closure alert, on which TLS proxies rely."""

import contextlib
import os
import socket
import ssl
import subprocess

from tests.security import wire


def test_client_sends_the_server_name(secured):
    server_names = []

    def record_name(_connection, name, _context):
        server_names.append(name)
        return ssl.ALERT_DESCRIPTION_ACCESS_DENIED

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.sni_callback = record_name
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        command = [secured.cluster.program, "database", "list"]
        command += [f"--controller=localhost:{listener.getsockname()[1]}"]
        command += [f"--credentials={secured.ca_file.parent}"]
        with subprocess.Popen(command, env={"PATH": os.defpath}) as process:
            try:
                with listener.accept()[0] as connection, contextlib.suppress(ssl.SSLError):
                    context.wrap_socket(connection, server_side=True).close()
            finally:
                process.kill()
    assert server_names == ["localhost"]


def test_node_sends_close_notify(secured):
    context = wire.create_tls_context(secured.ca_file)
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    address = secured.addresses["controller"]
    with contextlib.closing(
        wire.Connection(address, context, secured.create_token("monitor"))
    ) as connection:
        connection.socket.suppress_ragged_eofs = False
        # The node closes a connection after a frame that exceeds its limit.
        connection.socket.sendall(wire.make_header(1, 2**32 - 1))
        while connection.socket.recv(4096):  # Raises SSLEOFError without the alert.
            pass
