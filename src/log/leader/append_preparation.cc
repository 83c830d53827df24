#include "log/leader/append_preparation.h"

#include "base/codec.h"
#include "log/leader/append_validation.h"

namespace pagestore {

EncodedEntry encode_entry(const LogEntry& entry, bool compresses,
                          const CompressedAppend& compressed) {
  Buffer uncompressed_payload = encode_tagged(entry);
  Buffer payload =
      compresses ? compress_payload(uncompressed_payload, compressed) : uncompressed_payload;
  const uint32_t crc = compute_crc32c(payload);
  return {std::move(payload), crc, std::move(uncompressed_payload)};
}

Result<std::vector<PreparedAppend>> prepare_appends(LogTail tail,
                                                    std::vector<ReceivedAppend> appends,
                                                    bool compresses_all) {
  std::vector<PreparedAppend> prepared;
  for (auto& [append, compressed] : appends) {
    ++tail.position.index;
    tail.sequence = append.sequence;
    const Result<LogTail> next_tail = validate_append(tail, append.content);
    if (!next_tail && !prepared.empty()) break;
    RETURN_IF_ERROR(next_tail);
    const LogEntry entry{next_tail->position, tail.cursor, std::move(append)};
    tail = *next_tail;
    prepared.push_back(
        {tail, encode_entry(entry, compresses_all || !compressed.frames.empty(), compressed)});
  }
  return prepared;
}

}  // namespace pagestore
