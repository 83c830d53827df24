"""An intact frame of another connection does not answer a request."""

import contextlib
import socketserver
import threading
import time

from pagestore import Relation
from pagestore.codec import decode_payload, encode_payload
from pagestore.connection import ConnectionPool
from pagestore.frames import REPLY_TYPE, Frame, encode_frame, read_frame
from pagestore.keys import SIZE_BLOCK
from pagestore.messages import ForkSize, GetSizes, ReadTarget
from pagestore.retry import AttemptLimits
from pagestore.route import HashRange

from tests.support.wal_generator import make_key


class SubstitutingHandler(socketserver.StreamRequestHandler):
    """Replaces a request by the first one with its ID. A fork's size is its relation_number."""

    def handle(self):
        while self.rfile.peek(1):
            frame = read_frame(self.rfile.read)
            if frame.type == GetSizes.frame_type:
                frame = self.server.frames_by_id.setdefault(frame.request_id, frame)
                (key,) = decode_payload(GetSizes, frame.payload).keys
                sizes = [ForkSize(True, key.relation.relation_number)]
                payload = encode_payload(GetSizes.reply_type, sizes)
                self.wfile.write(encode_frame(Frame(REPLY_TYPE, frame.request_id, payload)))


def read_block_count(address, relation_number):
    key = make_key(SIZE_BLOCK, Relation(1663, 5, relation_number))
    request = GetSizes(ReadTarget(1, 1, HashRange(0, 0xFFFFFFFF), 1, 1), [key])
    with contextlib.closing(ConnectionPool(None)) as pool:
        (size,) = pool.send_request(address, request, AttemptLimits(time.monotonic() + 60, 60))
    return size.block_count


def test_size_is_not_that_of_another_clients_request():
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), SubstitutingHandler) as server:
        server.frames_by_id = {}
        threading.Thread(target=server.serve_forever).start()
        try:
            address = f"127.0.0.1:{server.server_address[1]}"
            assert [read_block_count(address, number) for number in (7, 8)] == [7, 8]
        finally:
            server.shutdown()
