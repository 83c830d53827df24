// Keeps the secrets of a data directory out of the store, where a read token could get them.
#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace pagestore::postgres {

enum class SecretKind : uint8_t {
  kNone,
  kPrivateKey,  // By its PEM content or its extension.
  kOther,       // A Kerberos keytab or a password file.
};

Result<SecretKind> classify_secret_file(const std::filesystem::path& path);

// Removes from one file the lines that set primary_conninfo, which can hold a password, or that
// quote it with one, as a server log does. Replaces the secrets in options of pg_hba.conf.
class SecretFilter {
 public:
  // Takes the next bytes of the file. Unless is_last_part, a later call returns an incomplete line.
  [[nodiscard]] Bytes filter_bytes(ByteSpan bytes, bool is_last_part);

  // Returns the total size of the results so far.
  [[nodiscard]] uint64_t get_output_size() const { return output_size_; }

 private:
  // What the current line can continue.
  enum class Context : uint8_t { kNone, kLineWithSetting, kLogEntryWithSetting };

  void filter_line(std::string_view line, Bytes& output);

  std::string pending_text_;
  Context context_ = Context::kNone;
  bool is_in_literal_ = false;  // The value of a logged ALTER SYSTEM has a line break.
  uint64_t output_size_ = 0;
};

}  // namespace pagestore::postgres
