# Transport security

## Problem

Every connection needs TLS. A log leader moves about 700 MB/s on one event loop, and a shard worker sends
hundreds of thousands of 8 KB replies a second, so each 100 µs for a megabyte takes 7% of the leader's thread.

## The cipher

The guess was that OpenSSL's AES-GCM is fast enough everywhere. Debian 12 has OpenSSL 3.0, which does not use the VAES
instructions. One 16 KiB record on an AMD EPYC, in two runs of a loop, on a loaded machine:

| Cipher | GB/s |
|---|---|
| OpenSSL 3.0.22, AES-128-GCM | 3.95, 2.69 |
| OpenSSL 3.0.22, AES-256-GCM | 3.50, 2.47 |
| OpenSSL 3.0.22, ChaCha20-Poly1305 | 3.46, 3.02 |
| OpenSSL 3.6.5, AES-128-GCM (`openssl speed`, one run) | 10.0 |
| ipsec-mb 1.3, AES-128-GCM | 18.9, 10.1 |

## The record layer

| Option | Outcome |
|---|---|
| Asio's `ssl::stream` | Not built: it copies through a BIO pair and writes one record with each system call |
| Kernel TLS | Not built: the test kernel has no `tls` module |
| An own record layer with keys from OpenSSL | Not built: it saves two copies in cache for each direction, but makes nonces, key updates and alerts our code |
| libssl on a BIO of our buffers, with OpenSSL's cipher | Commit 03851d5. It remains the path on a CPU without VAES |
| The same with ipsec-mb's cipher as an OpenSSL provider | Chosen, commit f74c734 |

`taskset -c 30,31 build/transport_benchmark` gives the CPU time of each event loop for one call on loopback. The two builds ran
alternately, three times each, and each run measures plaintext and TLS alternately three times. The machine's load average was
between 150 and 400, and the same plaintext case varied by a factor of three, so the table has the lowest and the highest of all samples.

| µs of CPU for one call | Plaintext | TLS, OpenSSL's cipher | TLS, ipsec-mb |
|---|---|---|---|
| 8 KiB reply, 64 in flight: server | 1.7 to 6.7 | 6.0 to 8.8 | 2.9 to 4.8 |
| 8 KiB reply, 64 in flight: client | 1.8 to 3.3 | 6.0 to 9.0 | 2.9 to 4.8 |
| 8 KiB reply, 1 in flight: server | 9.5 to 58 | 13.4 to 77 | 11.8 to 41 |
| 1 MB request: sender | 90 to 441 | 430 to 1,259 | 288 to 733 |
| 1 MB request: receiver | 99 to 319 | 381 to 915 | 259 to 519 |

Against the plaintext samples of the same run, TLS adds about 4.5 µs to a read and 250 to 750 µs to a megabyte with OpenSSL's
cipher, and about 2 µs and 150 to 250 µs with ipsec-mb. The cipher alone accounts for 50 to 100 µs of that megabyte. The rest
has not been profiled; libssl's two copies and the smaller system calls are the candidates.

## Handshakes

A handshake with its token costs 1.3 to 3.2 ms of CPU on both sides together, so a thousand reconnecting peers would hold a loop
for about a second. The computation therefore runs in a pool of four threads, which the buffers of the BIO make
possible. A server's loop spends 170 to 680 µs on a new connection, against 70 to 260 µs in plaintext.

The client waits for the verdict on its token. Sending requests at once would save a round trip, but the server could then not
bound what it reads from an unknown peer.

OpenSSL's state for a handshake is far above a few KB, so the server creates it only for a complete ClientHello. With 800 idle peers,
a controller's heap grew by 4.2 to 4.3 KB for each before that point, and by 45 to 49 KB after it. The limit of 1,024 such
connections makes that about 50 MB for a worker, for 5 s.

## Tokens

A signature is verified once for each connection, so a request costs only a table lookup, a second decoding of its fields and two
comparisons; requests of nodes skip even that. Nodes use tokens too, instead of client certificates, so that there is one
mechanism for identity, expiry and rotation. A token holds the database's ID, because names are reused. The two requests that
name a database get the token's ID written into them, and their handlers compare it.

## Found on the way

- OpenSSL does not update AES-GCM keys by itself. At 700 MB/s, RFC 8446's limit for one key arrives within ten minutes.
- cpp-httplib 0.11, which served the HTTP port then, has no limit on a request's total size or time. The port got a stream
  with limits, and later another server.
- A list element of 6 bytes decodes to about ten times as many, so a frame limit alone does not bound memory.
- A first test of S3 over TLS passed no data to S3: the split of an empty database writes no object.
