// The stored form of a whole file in a state relation: its 64-bit size, then its content.
#pragma once

#include "base/codec.h"
#include "base/page_key.h"

namespace pagestore::postgres {

// Returns the stored form up to the end of prefix, the first bytes of a file of file_size bytes.
[[nodiscard]] inline Bytes encode_state_file_start(ByteSpan prefix, uint64_t file_size) {
  Bytes stored;
  append_fixed(stored, file_size);
  stored.append(prefix);
  return stored;
}

// The result is not padded to whole pages.
[[nodiscard]] inline Bytes encode_state_file(ByteSpan content) {
  return encode_state_file_start(content, content.size());
}

[[nodiscard]] inline Bytes pad_to_pages(Bytes bytes) {
  const size_t padding_size = (kPageSize - bytes.size() % kPageSize) % kPageSize;
  std::fill_n(bytes.extend(padding_size), padding_size, 0);
  return bytes;
}

// pages are all pages of the relation. Returns kCorruption if they are too few.
inline Result<Buffer> decode_state_file(const Buffer& pages) {
  ByteReader reader(pages);
  const auto size = reader.read_fixed<uint64_t>();
  if (reader.has_failed() || size > reader.get_remaining().size()) {
    return make_error(ErrorCode::kCorruption, "a stored file has size={} in {} bytes of pages",
                      size, pages.size());
  }
  return pages.get_slice(sizeof(size), size);
}

struct BackupFile {
  std::string path;  // Relative to the data directory.
  bool is_directory = false;
  Buffer content;
};

// The content of a StateKind::kBackupFile relation. Release 0.2.1 has stored several for a large
// file.
struct BackupFilePart {
  BackupFile file;
  uint64_t offset = 0;  // Of file.content.
};

constexpr Format kBackupFileFormat{"PSBF", 1};  // A BackupFile, for a part at offset 0.
constexpr Format kBackupFilePartFormat{"PSBF", 2};

inline Result<BackupFilePart> decode_backup_file(const Buffer& stored) {
  if (auto file = decode_versioned<BackupFile>(kBackupFileFormat, stored)) {
    return BackupFilePart{std::move(*file)};
  }
  return decode_versioned<BackupFilePart>(kBackupFilePartFormat, stored);
}

}  // namespace pagestore::postgres
