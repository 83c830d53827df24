# Formats that can gain a field, and errors with a reason

## Problem

The codec writes a struct as its fields in order, so no struct could change. Between 0.2.0 and 0.2.1 the message types grew from 58 to 83, five of
them copies of an older one with another field. Stored formats were extended in four ways: a struct for each version (manifests), appended default
bytes (etcd records, overlays), new variant indexes (journal records), and a flag in an object's name. Six functions also chose their behavior by
searching an error's text, three of them across an RPC.

## Options

| Option | Verdict |
|---|---|
| Protocol Buffers or tagged fields | Changes every stored format, and adds a tag to each field of the hot messages. Not built |
| Ignore missing trailing fields | Works only for the outermost struct, and hides truncation. Not built |
| `Since<N, T>`, with each format's own version numbers | `ShardMap` and `WalCursor` are each in messages, log entries and journal records, whose versions were 5, none and 3. One N cannot be right for all |
| **`Since<N, T>` with one sequence of versions** | Chosen. No format had passed 5, so the sequence starts at 6, and a format's versions have gaps |

The remaining mistake is to add a field to a nested struct and to miss a format that contains it, which would drop the field silently.
`encode_versioned` computes the newest field version of its type at compile time, and aborts if the format's is lower. A check while encoding would
have missed empty vectors and absent optionals.

Log entries and journal records have no envelope, and are copied unchanged between journals, peers and archive objects, so the version of the file
around them says nothing. They start with a tag of three bytes. Its marker is `0x80 0x00`, an overlong zero that the encoder never writes. A plain
zero byte was already the marker of a compressed entry.

Messages were still decoded at the current version only. Clients of protocols 3 to 5 are refused, because `Error` has changed, and that deleted the
per-connection version state. [Rolling upgrades](rolling-upgrades.md) later passed the frame's version to `decode`.

## Error reasons

`ErrorReason` is declared without its enumerators in `result.h`, which every file includes. A new reason therefore recompiles its users, and not
all 776 targets (75 CPU-minutes).

**What failed.** A wrapped error keeps its text by itself, but not its reason. A regular expression converted the calls of the form
`make_error(error.code, ...)` to `wrap_error`, and missed one with a conditional code in `fsm_replay.cc`. Retention then no longer recognized a
quarantined FSM key. `FsmQuarantineTest` found it, after the commit.
