// The payload of an entry, as it is replicated and stored: a LogEntry with a
// version tag (base/codec.h), or a zero byte and frames (base/compression.h) of one. An entry
// without a tag starts with its epoch, which is not zero.
#pragma once

#include "protocol/compressible_append.h"

namespace pagestore {

// The encoding of an AppendEntry, and the frames in which its writer has sent it.
struct CompressedAppend {
  Buffer encoding;
  Buffer frames;
};

// Returns kInvalidArgument if frames are malformed, or expand more than compress_entry allows.
[[nodiscard]] Result<CompressedAppend> decompress_append(const Buffer& frames);

// Reuses the frames of append if encoded_entry ends with its encoding. Returns encoded_entry itself
// if compress_entry declines it. Thread-safe.
[[nodiscard]] Buffer compress_payload(const Buffer& encoded_entry,
                                      const CompressedAppend& append = {});
[[nodiscard]] bool is_compressed_payload(ByteSpan payload);
// Returns the encoded entry of any payload. Thread-safe.
[[nodiscard]] Result<Buffer> decompress_payload(const Buffer& payload);
// Repeats the compression of a leader or a writer, and returns the form of payload that has
// expected_crc. Another version of LZ4 may not reproduce it. Thread-safe.
[[nodiscard]] std::optional<Buffer> reproduce_payload(const Buffer& payload, uint32_t expected_crc);

// Decodes a payload whose checksum has been verified. Thread-safe.
[[nodiscard]] Result<LogEntryPtr> decode_entry(const Buffer& payload);

}  // namespace pagestore
