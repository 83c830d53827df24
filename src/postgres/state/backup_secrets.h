// Keeps the secrets of a data directory out of the store, where a read token could get them.
#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace pagestore::postgres {

enum class SecretKind : uint8_t {
  kNone,
  kPrivateKey,  // By its PEM content or its extension.
  kOther,       // A Kerberos keytab or a password file, by its name.
};

Result<SecretKind> classify_secret_file(const std::filesystem::path& path);

// Returns a file without the lines that set primary_conninfo, which can hold a password, or that
// quote it with one, as a server log does.
[[nodiscard]] Bytes remove_primary_conninfo(ByteSpan content);

}  // namespace pagestore::postgres
