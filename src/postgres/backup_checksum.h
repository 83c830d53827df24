// The checksum algorithms of backup_manifest.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

struct evp_md_ctx_st;

namespace pagestore::postgres {

// The checksum of consecutive slices of one file.
class BackupChecksum {
 public:
  // algorithm is a value of pg_basebackup --manifest-checksums. Returns kCorruption for any other.
  static Result<BackupChecksum> create(std::string_view algorithm);

  void add_bytes(ByteSpan bytes);
  // Returns the lower-case hexadecimal digits, which are empty for NONE. Call it once.
  [[nodiscard]] std::string finish_digits();

 private:
  BackupChecksum() = default;

  bool uses_crc_ = false;
  uint32_t crc_ = 0;
  std::shared_ptr<evp_md_ctx_st> digest_;
};

}  // namespace pagestore::postgres
