# One HTTP request without a token aborted any node

Found by an independent test with malformed input, by a model. Fixed.

## How it showed

`GET /health?WORD=1&WORD=2` aborted the controller, log server or shard server that received it, if the word ended within a UTF-8
sequence, as `café` does in Latin-1. `pagestore database show WORD` aborted both controllers, because the command retries on the
successor. The last line was `fmt/core.h:405: assertion failed: negative value`.

## Cause

63 messages quoted a string with fmt's debug presentation. Debian's `libfmt.so.9` handles such a string. But `libspdlog.so.1.10`
exports its own instances of the same templates, which abort, and the dynamic linker finds those first.

The fuzzers could not find it. None of them covers the HTTP parser or a handler: `message_fuzz` decodes and re-encodes messages, and
never formats a decoded string.

## Fix

`quote_text` in `base/quote.h` quotes every string, and `scripts/quick-lint.sh` refuses the debug presentation. The function already
existed for log fields. It writes a JSON string, so a control character is now `\u0001` instead of `\x01`, and an invalid byte is U+FFFD.

Not taken:

- Linking libfmt first. It does not help a program that loads libspdlog before `libpagestore.so.0`.
- `absl::CHexEscape`. It keeps invalid bytes visible, but makes every valid name outside ASCII unreadable.

A table cell that holds a JSON object also no longer throws on invalid UTF-8.

## Tests

`tests/security/test_invalid_utf8.py` sends four truncated sequences to the HTTP port of each role, through every parameter of the
admin API, and as the name of a command, a node and a stored database.

## Cost

None.

## Fuzzers

`http_fuzz` and `replication_fuzz` now send their input through a socket, and so reach the errors that quote it. They load `libspdlog` and `libfmt` in the program's order.
With the former message restored, `http_fuzz` found the abort in 25,000 inputs, or 29 s. The short run of the tests missed it, so the request is also a stored input.
