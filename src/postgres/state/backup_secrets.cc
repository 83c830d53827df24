#include "postgres/state/backup_secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

// A key can follow a certificate chain in one file.
constexpr size_t kInspectedBytes = 256 * kKiB;
// A longer line is filtered in parts.
constexpr size_t kMaxLineSize = 8 * kMiB;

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

// Returns the index at which the value of an option of pg_hba.conf ends. Any part of the token
// that has the value at value_index can be quoted, and a backslash joins two lines.
size_t find_value_end(std::string_view line, size_t value_index) {
  bool is_quoted = false;
  size_t index = line.find_last_of(" \t,", value_index - 1) + 1;
  // A server log quotes the whole rule, and in CSV format doubles the quotes in it.
  const bool is_rule_quoted = std::ranges::count(line.substr(0, index), '"') % 2 != 0;
  const char* const separators = is_rule_quoted ? " \t\r\n" : " \t\r\n,#";
  for (; index < line.size(); ++index) {
    const std::string_view rest = line.substr(index);
    if (rest.starts_with("\\\n") || rest.starts_with("\\\r\n")) {
      index += rest.find('\n');
    } else if (rest.front() == '"') {
      is_quoted = !is_quoted;
    } else if (index >= value_index &&
               absl::StrContains(is_quoted ? "\r\n" : separators, rest.front())) {
      break;
    }
  }
  return index;
}

constexpr std::array<std::string_view, 2> kSecretOptions{"ldapbindpasswd=", "radiussecrets="};

// The rule stays valid, and its logins fail.
std::string replace_option_values(std::string_view line, std::string_view option) {
  std::string result;
  for (size_t index = 0; (index = line.find(option)) != std::string_view::npos;) {
    const size_t value_index = index + option.size();
    const bool is_name_quoted = line.substr(0, index).ends_with('"');
    result.append(line.substr(0, value_index)).append(is_name_quoted ? "removed\"" : "removed");
    line.remove_prefix(find_value_end(line, value_index));
  }
  return result.append(line);
}

// Returns the size of the first line of text, or npos if it is incomplete. A line with a secret
// option includes its continuation lines.
size_t find_line_size(std::string_view text) {
  bool has_option = false;
  for (size_t start = 0, end = 0; (end = text.find('\n', start)) != std::string_view::npos;
       start = end + 1) {
    const std::string_view line = text.substr(start, end - start);
    if (!line.ends_with('\\') && !line.ends_with("\\\r")) return end + 1;
    for (const std::string_view option : kSecretOptions)
      has_option |= line.find(option) != std::string_view::npos;
    if (!has_option) return end + 1;
  }
  return std::string_view::npos;
}

// A server log has a severity, such as "LOG:  ", before each message.
// A translated severity cannot be told from a word in a comment, except by a leading timestamp.
bool has_log_severity(std::string_view text) {
  if (text.find('#') != std::string_view::npos && !absl::ascii_isdigit(text.front())) {
    return text.find("LOG:  ") != std::string_view::npos ||
           text.find("STATEMENT:  ") != std::string_view::npos;
  }
  for (size_t index = 0; (index = text.find(":  ", index + 1)) != std::string_view::npos;) {
    if (!absl::ascii_islower(text[index - 1])) return true;
  }
  return false;
}

// An entry is host:port:database:user:password.
bool is_password_entry(std::string text) {
  for (size_t index = 0; (index = text.find("\\:", index)) != std::string::npos;)
    text[++index] = '_';
  const std::vector<std::string> fields = absl::StrSplit(text, absl::MaxSplits(':', 4));
  const bool is_setting =
      !fields[0].starts_with('/') && fields[0].find_first_of("='") != std::string::npos;
  return fields.size() == 5 && !is_setting &&
         fields[0].find_first_of(" \t\"") == std::string::npos &&
         (fields[1] == "*" ||
          (fields[1].size() > 2 && std::ranges::all_of(fields[1], absl::ascii_isdigit)));
}

// The option passfile can name any file. The first entry decides, or any entry if the name is
// similar to the default.
bool is_password_file(const std::string& name, const std::string& content) {
  if (name.starts_with(".pgpass") || name == "pgpass" || name == "pgpass.conf") return true;
  if (absl::StrContains(name, "pgpass")) {
    // The other formats are an environment file, and a bare password as for initdb --pwfile.
    const auto text = absl::StripAsciiWhitespace(content);
    const bool is_one_word = !text.empty() && text.find_first_of(" \t\n") == std::string::npos;
    const bool may_be_setting = absl::StrContains(text, '=') && !name.starts_with("pgpass");
    if (absl::StrContains(text, "PGPASSWORD=") || (is_one_word && !may_be_setting)) return true;
  }
  for (const auto line : absl::StrSplit(content, '\n', absl::SkipWhitespace())) {
    if (absl::StrContains(name, "pgpass")) {
      const size_t index = std::min(line.find_first_not_of("# \t"), line.size());
      if (is_password_entry(std::string(line.substr(index)))) return true;
    } else if (line.front() != '#') {
      return is_password_entry(std::string(line));
    }
  }
  return false;
}

}  // namespace

Result<SecretKind> classify_secret_file(const std::filesystem::path& path) {
  const std::string extension = path.extension();
  if (extension == ".keytab") return SecretKind::kOther;
  if (extension == ".key" || extension == ".p12" || extension == ".pfx") {
    return SecretKind::kPrivateKey;
  }
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
  Bytes content(kInspectedBytes);
  ASSIGN_OR_RETURN(const size_t byte_count, file.read_at(0, content));
  content.resize(byte_count);
  const bool has_key = to_text(content).find("PRIVATE KEY-----") != std::string_view::npos;
  if (has_key) return SecretKind::kPrivateKey;
  return is_password_file(path.filename(), std::string(to_text(content))) ? SecretKind::kOther
                                                                          : SecretKind::kNone;
}

void SecretFilter::filter_line(std::string_view line, Bytes& output) {
  const std::string lower_line = absl::AsciiStrToLower(std::string(line));
  // A server log indents the further lines of a statement, except in CSV format.
  const size_t text_index = line.find_first_not_of(" =");
  const bool starts_with_value = text_index != std::string_view::npos && line[text_index] == '\'';
  if (!line.starts_with('\t') && !starts_with_value && !is_in_literal_) context_ = Context::kNone;
  const bool continues_value =
      context_ == Context::kLogEntryWithSetting ||
      (context_ == Context::kLineWithSetting && may_have_password(lower_line));
  std::string kept_text(line.substr(0, continues_value ? 0 : count_kept_bytes(lower_line)));
  if (!kept_text.empty() && kept_text.size() != line.size()) kept_text += '\n';
  for (const std::string_view option : kSecretOptions)
    kept_text = replace_option_values(kept_text, option);
  output.append(to_bytes(kept_text));

  const bool has_odd_quote_count = std::ranges::count(line, '\'') % 2 != 0;
  if (has_odd_quote_count) is_in_literal_ = false;
  const size_t name_index = lower_line.find("primary_conninfo");
  if (name_index == std::string::npos || context_ != Context::kNone) return;
  if (name_index != 0 && name_index < line.find('#')) context_ = Context::kLineWithSetting;
  const std::string_view prefix = std::string_view(lower_line).substr(0, name_index);
  is_in_literal_ = has_odd_quote_count && context_ == Context::kLineWithSetting &&
                   prefix.ends_with("system set ");
  if (prefix.find("system") != std::string_view::npos &&
      has_log_severity(line.substr(0, name_index))) {
    context_ = Context::kLogEntryWithSetting;
  }
}

Bytes SecretFilter::filter_bytes(ByteSpan bytes, bool is_last_part) {
  pending_text_.append(to_text(bytes));
  Bytes output;
  std::string_view text = pending_text_;
  while (!text.empty()) {
    const size_t size = find_line_size(text);
    if (size == std::string_view::npos && !is_last_part && text.size() < kMaxLineSize) break;
    const std::string_view line = text.substr(0, size);
    filter_line(line, output);
    text.remove_prefix(line.size());
  }
  std::string(text).swap(pending_text_);  // An assignment can keep the capacity.
  output_size_ += output.size();
  return output;
}

}  // namespace pagestore::postgres
