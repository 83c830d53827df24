# Installed client libraries

## The C++ surface

The asynchronous client exposes coroutines, the runtime, abseil, fmt, Boost.PFR and `tl::expected`, and needs clang-19. Installing its
headers would have made all of these public. The installed interface is instead one header of standard types, whose calls block on a
private event loop. The package test compiles its example with g++ 12. The price is one copy of each page, and no pipelining between
calls.

A shared library would need no `-dev` dependencies, but needs the client's components compiled a second time with `-fPIC`, or the
servers built that way. Neither was built or measured. A [C interface](c-interface.md) later added one, and replaced the Python code below.

## CRC-32C in Python

The standard library has only the other CRC-32, and a page is checksummed twice: in its frame and against its key. CPU time of
Python 3.11 on a loaded machine, three alternating runs:

| Input | Table, one byte at a time | Folding with big integers |
|---|---|---|
| 8,232 bytes | 1,041 to 1,061 µs | 91 to 94 µs |
| 256 KiB | 33 to 35 ms | 2.2 to 2.6 ms |

Folding multiplies the first half of the input by x^n modulo the polynomial, which takes about 16 shifts of one integer, and adds it
to the second half. It is 11 to 16 times as fast, and needs no compiled module.

## What the protocol page lacked

Before the Python client, the page described frames and integers, and referred to C++ headers for everything else. It lacked the error
codes, every message's fields, the stripe hash, the ownership rule, the order of routes, the reply checksum and the rules of a chunk.

## Wrong guesses in the tests

- The WAL of `initdb` is not a complete history. Reads of `pg_attribute` failed with "has a delta but no page to apply it to", because the
  bootstrap is not logged. The tests now create their own table.
- The test of stored clusters first ran `scrub --report-only` to check old archive objects, and passed without reading any: that option
  starts no pass. The companion test, which damages the archive's version, failed and showed it.
