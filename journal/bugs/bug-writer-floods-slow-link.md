# Writers flooded a slow link with resends

Found by independent tests of the log and of the clients, by models. Fixed.

## How it showed

Over a lossless uplink of 16 Mbit/s, an import of 60 MB failed after 36 s, although the link had carried 70 MB. `wal append`
failed at 20 Mbit/s. In Python, one chunk of 12 MB failed at 8 Mbit/s.

## Cause

The C++ writer queued 16 MiB, and each append had 5 s from that moment. Below 27 Mbit/s the later ones expired, their replies
were discarded, and their copies queued behind them. Python took the time in which its own send buffer drained for silence of
the server.

## Fix

C++ times only the first pending append, from the last acknowledgement: 5 s, plus its size at 128 KiB/s. A late reply always
counts. A smaller window would only have moved the limit, and would slow fast links. Python treats a shrinking send buffer
(`TIOCOUTQ`) as progress, unless it shrinks by no more than a probe, which the kernel of a paused server acknowledges too.

One append must still cross the link within the retry timeout.

## Tests

`test_cpp_writer_sends_wal_once` and `test_python_writer_waits_for_its_send_buffer` in `tests/clients/test_slow_links.py`.

## Cost

A silent connection to an unchanged leader is replaced later if the first append is large. TCP's user timeout of 10 s and
the switch to a new leader are as before.
