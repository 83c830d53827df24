#include "postgres/backup_checksum.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <algorithm>

namespace pagestore::postgres {

Result<BackupChecksum> BackupChecksum::create(std::string_view algorithm) {
  constexpr std::array<std::string_view, 4> kDigestNames{"SHA224", "SHA256", "SHA384", "SHA512"};
  const std::string name = absl::AsciiStrToUpper(std::string(algorithm));
  BackupChecksum checksum;
  checksum.uses_crc_ = name == "CRC32C";
  if (checksum.uses_crc_ || name == "NONE") return checksum;
  if (std::ranges::find(kDigestNames, name) == kDigestNames.end()) {
    return make_error(ErrorCode::kCorruption,
                      "backup_manifest has the unknown checksum algorithm {}", name);
  }
  checksum.digest_.reset(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestInit_ex(checksum.digest_.get(), EVP_get_digestbyname(name.c_str()), nullptr) != 1) {
    return make_error(ErrorCode::kIoError, "OpenSSL cannot compute {}", name);
  }
  return checksum;
}

void BackupChecksum::add_bytes(ByteSpan bytes) {
  if (uses_crc_) crc_ = compute_crc32c(bytes, crc_);
  if (digest_) CHECK(EVP_DigestUpdate(digest_.get(), bytes.data(), bytes.size()) == 1);
}

std::string BackupChecksum::finish_digits() {
  // The digits of a CRC are those of its little-endian bytes.
  if (uses_crc_) return fmt::format("{:08x}", __builtin_bswap32(crc_));
  std::array<uint8_t, EVP_MAX_MD_SIZE> bytes{};
  unsigned size = 0;
  if (digest_) CHECK(EVP_DigestFinal_ex(digest_.get(), bytes.data(), &size) == 1);
  return absl::BytesToHexString(std::string(to_text(ByteSpan(bytes).first(size))));
}

}  // namespace pagestore::postgres
