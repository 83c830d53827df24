#include "postgres/state/access_rules.h"

#include <absl/strings/str_replace.h>
#include <pwd.h>

#include <algorithm>

#include "base/log.h"
#include "postgres/state/configuration_line.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFirstUserOid = 16384;
constexpr int64_t kMaxInitdbSeconds = 600;
// The settings that initdb assigns in any supported version.
constexpr auto kInitdbSettingNames = std::to_array<std::string_view>(
    {"autovacuum_worker_slots", "datestyle", "default_text_search_config",
     "dynamic_shared_memory_type", "lc_messages", "lc_monetary", "lc_numeric", "lc_time",
     "log_timezone", "max_connections", "max_wal_size", "min_wal_size", "password_encryption",
     "shared_buffers", "timezone"});

std::optional<std::string> find_server_user_name(uid_t user_id) {
  if (user_id == 0) return "postgres";
  passwd entry{};
  passwd* result = nullptr;
  std::vector<char> storage(64 * kKiB);
  ::getpwuid_r(user_id, &entry, storage.data(), storage.size(), &result);
  return result != nullptr ? std::optional<std::string>(entry.pw_name) : std::nullopt;
}

}  // namespace

Result<bool> is_result_of_initdb(const fs::path& directory, const ControlFile& backup) {
  const auto creation_time = static_cast<int64_t>(backup.system_identifier >> 32);
  if (backup.checkpoint.next_oid > kFirstUserOid || backup.checkpoint.timeline != 1 ||
      backup.checkpoint.unix_time > creation_time + kMaxInitdbSeconds) {
    return false;
  }
  for (const char* name : {"postgresql.conf", "postgresql.auto.conf"}) {
    const Result<Bytes> content = read_whole_file(directory / name);
    if (!content && content.error().code == ErrorCode::kNotFound) return false;
    RETURN_IF_ERROR(content);
    // A comment stands for a setting that the import has omitted.
    for (const ConfigurationLine& line : parse_configuration_lines(to_text(*content))) {
      if (std::ranges::count(kInitdbSettingNames, line.name) == 0) return false;
    }
  }
  return true;
}

Status withhold_access_rules(const DataDirectoryWriter& writer, uid_t server_user_id) {
  const fs::path path = writer.get_directory() / kRulesName;
  ASSIGN_OR_RETURN(const Bytes stored_content, read_whole_file(path));
  std::string_view stored_rules = to_text(stored_content);
  std::string text = fmt::format(
      "# Written by pagestore. The source can have changed its rules since the import.\n"
      "# Compare {} with them, and then rename it to {} or set hba_file.\n",
      kUnconfirmedRulesName, kRulesName);
  std::error_code error;
  if (stored_rules.starts_with(kUncertainRulesPrefix)) {
    stored_rules.remove_prefix(kUncertainRulesPrefix.size());
    text += fmt::format("# Also, {}\n", stored_rules.substr(0, stored_rules.find('\n')));
    fs::remove(path, error);
  } else {
    fs::rename(path, writer.get_directory() / kUnconfirmedRulesName, error);
  }
  if (error)
    return make_error(ErrorCode::kIoError, "cannot replace {}: {}", path.string(), error.message());
  const std::optional<std::string> user_name = find_server_user_name(server_user_id);
  // Peer authentication needs a name, and PostgreSQL refuses a file without a rule.
  text += user_name ? fmt::format("local all,replication \"{}\" peer\n",
                                  absl::StrReplaceAll(*user_name, {{"\"", "\"\""}}))
                    : "local all all reject\n";
  log_warning("access_rules_withheld",
              {{"admitted_user", user_name.value_or("")},
               {"remedy", fmt::format("unless hba_file is set, review {}, and rename it to {} or "
                                      "set hba_file to its absolute path",
                                      kUnconfirmedRulesName, kRulesName)}});
  return writer.write_file(kRulesName, to_bytes(text));
}

}  // namespace pagestore::postgres
