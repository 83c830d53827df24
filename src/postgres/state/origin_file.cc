#include "postgres/state/origin_file.h"

#include <algorithm>

#include "base/codec.h"

namespace pagestore::postgres {
namespace {

constexpr uint32_t kMagic = 0x1257DADE;

// The file has the magic number, any number of these, and a CRC.
struct OriginProgress {
  uint16_t origin_id = 0;
  std::array<uint8_t, 6> padding{};
  uint64_t remote_lsn = 0;
};

}  // namespace

Result<Bytes> parse_origin_file(ByteSpan content) {
  ByteReader reader(content);
  const auto magic = reader.read_fixed<uint32_t>();
  Bytes entries;
  while (reader.get_remaining().size() >= sizeof(OriginProgress)) {
    const auto progress = reader.read_fixed<OriginProgress>();
    const size_t offset = progress.origin_id * sizeof(uint64_t);
    while (entries.size() <= offset) append_fixed<uint64_t>(entries, 0);
    store(&entries[offset], progress.remote_lsn + 1);
  }
  const auto crc = reader.read_fixed<uint32_t>();
  if (magic != kMagic || reader.has_failed() || !reader.is_at_end() ||
      crc != compute_crc32c(content.first(content.size() - sizeof(crc)))) {
    return make_error(ErrorCode::kCorruption, "{} is damaged: size={} magic={:#010x} CRC={:#010x}",
                      kOriginFilePath, content.size(), magic, crc);
  }
  return entries;
}

Bytes make_origin_file(ByteSpan entries) {
  Bytes content;
  append_fixed(content, kMagic);
  ByteReader reader(entries);
  for (uint16_t origin_id = 0; !reader.is_at_end(); ++origin_id) {
    if (const auto entry = reader.read_fixed<uint64_t>(); entry != 0) {
      append_fixed(content, OriginProgress{.origin_id = origin_id, .remote_lsn = entry - 1});
    }
  }
  append_fixed(content, compute_crc32c(content));
  return content;
}

size_t count_origins(ByteSpan content) { return content.size() / sizeof(OriginProgress); }

}  // namespace pagestore::postgres
