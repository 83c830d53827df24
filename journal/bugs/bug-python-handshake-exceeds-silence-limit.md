# The Python client could not connect at a round trip of 1 s

**Found by** an independent test of these fixes, by a model.

**Symptom.** `open_database` failed with `silent for 2.00 s`, although the manual allows round trips below 2 s.

**Cause.** Python applies a socket's timeout to the whole TLS handshake. That takes two round trips, because the server answers Python's first key share
with a HelloRetryRequest.

**Fix.** The client runs the handshake itself, and limits each wait. Doubling the timeout would delay the detection of a paused node.

**Test.** `tests/clients/test_python_handshake.py`.

**Cost.** None. The first call still [needs several attempts](bug-python-fails-at-long-round-trip.md).
