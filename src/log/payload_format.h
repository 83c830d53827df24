// The payload of an entry, as it is replicated, journaled and archived: an encoded LogEntry, or a
// zero byte and frames (base/compression.h) of one. An encoded entry starts with its epoch, which
// is not zero.
#pragma once

#include "protocol/log_entry.h"

namespace pagestore {

// The most that a payload expands, so limits on stored bytes also bound the decoded ones.
constexpr size_t kMaxPayloadExpansion = 4;

// Returns encoded_entry itself if it is very small, very large or incompressible. Thread-safe.
[[nodiscard]] Buffer compress_payload(const Buffer& encoded_entry);
[[nodiscard]] bool is_compressed_payload(ByteSpan payload);

// Decodes a payload whose checksum has been verified. Thread-safe.
[[nodiscard]] Result<LogEntryPtr> decode_entry(const Buffer& payload);

}  // namespace pagestore
