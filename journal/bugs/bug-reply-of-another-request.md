# A size or a fork list could answer another connection's request

Found by the corruption simulation (seed 10,054), and analyzed by a model. Fixed.

## How it showed

Without TLS, a fault replaced a request by an intact frame of another connection. A page's reply CRC exposes that. A size, a fork list or
any other reply would have been accepted for the wrong key or LSN.

## Cause

Only the request ID ties a reply to its request, and every connection numbered its requests from 1.

## Fix

Each C++ connection, and each Python client, starts at a random 62-bit ID. A frame's CRCs cover its ID together with its payload, so a
foreign frame now matches no pending call. That holds for every message type, and with released servers.

A reply CRC like that of pages needs a new type for each read. It would also catch a key that changes in the server's memory after the
frame's check, which is the [known gap between two checksums](bug-heap-outline-without-checksum.md).

## Tests and cost

`tests/clients/test_altered_frames.py`, and `ChannelsShareNoRequestId` in `src/net/cluster_binding_test.cc`. The format is unchanged.
