#include "postgres/state/backup_secrets.h"

#include <absl/strings/ascii.h>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

// A key can follow a certificate chain in one file.
constexpr size_t kInspectedBytes = 256 * kKiB;

bool has_primary_conninfo(const std::string& line) {
  const size_t index = line.find("primary_conninfo");
  if (index == std::string::npos) return false;
  if (index == line.find_first_not_of(" \t\r#")) return true;
  // A comment after another setting or after a rule of pg_hba.conf must not remove that.
  if (const size_t comment_index = line.find('#');
      comment_index < index && comment_index != line.find_first_not_of(" \t\r")) {
    return false;
  }
  return line.find("password", index) != std::string::npos ||
         line.find('@', index) != std::string::npos;
}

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
    if (!has_primary_conninfo(absl::AsciiStrToLower(line))) {
      result.append(to_bytes(line));
    }
  }
  return result;
}

}  // namespace pagestore::postgres
