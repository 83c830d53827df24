#include "postgres/state/backup_secrets.h"

#include <absl/strings/match.h>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

// A key can follow a certificate chain in one file.
constexpr size_t kInspectedBytes = 256 * kKiB;

}  // namespace

Result<SecretKind> classify_secret_file(const std::filesystem::path& path) {
  const std::string name = path.filename();
  const std::string extension = path.extension();
  if (extension == ".keytab" || name.ends_with("pgpass")) return SecretKind::kOther;
  if (extension == ".key" || extension == ".p12" || extension == ".pfx") {
    return SecretKind::kPrivateKey;
  }
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
  Bytes content(kInspectedBytes);
  ASSIGN_OR_RETURN(const size_t byte_count, file.read_at(0, content));
  content.resize(byte_count);
  const bool has_key = to_text(content).find("PRIVATE KEY-----") != std::string_view::npos;
  return has_key ? SecretKind::kPrivateKey : SecretKind::kNone;
}

Bytes remove_primary_conninfo(ByteSpan content) {
  Bytes result;
  for (std::string_view text = to_text(content); !text.empty();) {
    const std::string line(text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1));
    text.remove_prefix(line.size());
    const size_t start_index = std::min(line.find_first_not_of(" \t#"), line.size());
    if (!absl::StartsWithIgnoreCase(line.substr(start_index), "primary_conninfo")) {
      result.append(to_bytes(line));
    }
  }
  return result;
}

}  // namespace pagestore::postgres
