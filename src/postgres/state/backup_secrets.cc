#include "postgres/state/backup_secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

// A key can follow a certificate chain in one file.
constexpr size_t kInspectedBytes = 256 * kKiB;

bool may_have_password(std::string_view text) {
  return text.find("password") != std::string_view::npos ||
         text.find('@') != std::string_view::npos;
}

// Returns how many of the first bytes of line to keep.
size_t count_kept_bytes(const std::string& line) {
  const size_t index = line.find("primary_conninfo");
  if (index == std::string::npos) return line.size();
  if (index == line.find_first_not_of(" \t\r#")) return 0;
  if (!may_have_password(std::string_view(line).substr(index))) return line.size();
  // A comment after another setting or after a rule of pg_hba.conf must not remove that.
  const size_t comment_index = line.find('#');
  if (comment_index > index || comment_index == line.find_first_not_of(" \t\r")) return 0;
  const bool has_value = line.find_first_of("='", index) != std::string::npos;
  return has_value ? index : line.size();
}

// The option passfile can name any file. Its lines are host:port:database:user:password.
bool is_password_file(const std::string& content) {
  for (const auto line : absl::StrSplit(content, '\n', absl::SkipWhitespace())) {
    if (line.front() == '#') continue;
    std::string text(line);
    for (size_t index = 0; (index = text.find("\\:", index)) != std::string::npos;)
      text[++index] = '_';
    const std::vector<std::string> fields = absl::StrSplit(text, absl::MaxSplits(':', 4));
    return fields.size() == 5 && fields[0].find_first_of(" \t\"") == std::string::npos &&
           (fields[1] == "*" ||
            (fields[1].size() > 2 && std::ranges::all_of(fields[1], absl::ascii_isdigit)));
  }
  return false;
}

}  // namespace

Result<SecretKind> classify_secret_file(const std::filesystem::path& path) {
  const std::string name = path.filename();
  const std::string extension = path.extension();
  if (extension == ".keytab" || name.find("pgpass") != std::string::npos) return SecretKind::kOther;
  if (extension == ".key" || extension == ".p12" || extension == ".pfx") {
    return SecretKind::kPrivateKey;
  }
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
  Bytes content(kInspectedBytes);
  ASSIGN_OR_RETURN(const size_t byte_count, file.read_at(0, content));
  content.resize(byte_count);
  const bool has_key = to_text(content).find("PRIVATE KEY-----") != std::string_view::npos;
  if (has_key) return SecretKind::kPrivateKey;
  return is_password_file(std::string(to_text(content))) ? SecretKind::kOther : SecretKind::kNone;
}

Bytes remove_primary_conninfo(ByteSpan content) {
  Bytes result;
  bool is_in_statement = false;  // A server log indents the further lines of a statement.
  for (std::string_view text = to_text(content); !text.empty();) {
    const std::string line(text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1));
    text.remove_prefix(line.size());
    const std::string lower_line = absl::AsciiStrToLower(line);
    is_in_statement &= line.starts_with('\t');
    const bool continues_value = is_in_statement && may_have_password(lower_line);
    const size_t kept_bytes = continues_value ? 0 : count_kept_bytes(lower_line);
    result.append(to_bytes(line).first(kept_bytes));
    if (kept_bytes != 0 && kept_bytes != line.size()) result.append(to_bytes("\n"));
    const size_t name_index = lower_line.find("primary_conninfo");
    is_in_statement |= name_index != 0 && name_index < lower_line.find('#');
  }
  return result;
}

}  // namespace pagestore::postgres
