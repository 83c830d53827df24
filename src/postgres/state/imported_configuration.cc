#include "postgres/state/imported_configuration.h"

#include <fmt/ranges.h>

#include <set>

#include "base/log.h"
#include "postgres/backup_paths.h"
#include "postgres/state/detached_configuration.h"
#include "postgres/state/imported_settings.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

// The entries of a data directory that are stored in another form, that a server rebuilds, or that
// would make the restored server enter recovery. Their omission needs no warning.
constexpr auto kStandardNames =
    std::to_array<std::string_view>({"backup_label",     "backup_label.old",
                                     "backup_manifest",  "base",
                                     "current_logfiles", "global",
                                     "pg_commit_ts",     "pg_dynshmem",
                                     "pg_logical",       "pg_multixact",
                                     "pg_notify",        "pg_replslot",
                                     "pg_serial",        "pg_snapshots",
                                     "pg_stat",          "pg_stat_tmp",
                                     "pg_subtrans",      "pg_tblspc",
                                     "pg_twophase",      "pg_wal",
                                     "pg_xact",          "postmaster.opts",
                                     "recovery.signal",  "standby.signal",
                                     "tablespace_map",   "tablespace_map.old"});

constexpr const char* kAutomaticConfigurationName = "postgresql.auto.conf";
// The type, the databases and the users in pg_hba.conf, and all fields of pg_ident.conf.
constexpr size_t kNameFieldCount = 3;

class ConfigurationReader {
 public:
  explicit ConfigurationReader(fs::path directory) : directory_(std::move(directory)) {}

  Result<std::vector<BackupFile>> read_files(uint16_t major_version);

 private:
  struct Assignment {
    fs::path path;
    std::string name;
    std::string text;  // Empty if the value is omitted.
  };

  // Reads source_path, which is stored as path. Returns nullopt if path has been added, or if
  // source_path is no file or is behind a link out of the backup.
  Result<std::optional<Bytes>> read_new_file(const fs::path& source_path, const fs::path& path);
  Status add_settings(const fs::path& path, int depth);
  void write_assignments();
  Status add_rules(const fs::path& source_path, const fs::path& path, size_t name_field_count,
                   int depth);
  [[nodiscard]] fs::path find_rule_file(const std::string& setting_name,
                                        const char* default_name) const;
  [[nodiscard]] bool needs_omitted_ssl_file() const;
  Status log_omissions() const;

  const fs::path directory_;
  std::map<fs::path, std::string> contents_;
  std::set<fs::path> directories_;
  std::vector<Assignment> assignments_;
  SettingValues values_{{"ssl_cert_file", "server.crt"}, {"ssl_key_file", "server.key"}};
  std::set<std::string> omitted_setting_names_;  // Their last assignment is omitted.
};

Result<std::optional<Bytes>> ConfigurationReader::read_new_file(const fs::path& source_path,
                                                                const fs::path& path) {
  if (std::error_code error; contents_.contains(path) || leaves_directory(path) ||
                             leaves_directory(source_path) ||
                             !fs::is_regular_file(directory_ / source_path, error)) {
    return std::nullopt;
  }
  if (const Status status = check_inside_backup(directory_, source_path); !status) {
    if (status.error().code != ErrorCode::kInvalidArgument) return Failure(status.error());
    log_warning("linked_file_not_imported", {{"cause", status.error().message}});
    return std::nullopt;
  }
  contents_.try_emplace(path);
  ASSIGN_OR_RETURN(Bytes content, read_whole_file(directory_ / source_path));
  return content;
}

// NOLINTNEXTLINE(misc-no-recursion): kMaxIncludeDepth bounds the depth.
Status ConfigurationReader::add_settings(const fs::path& path, int depth) {
  if (depth > kMaxIncludeDepth) return {};
  ASSIGN_OR_RETURN(const auto content, read_new_file(path, path));
  if (!content) return {};
  for (const ConfigurationLine& line : parse_configuration_lines(to_text(*content))) {
    if (line.name.empty()) continue;
    if (!is_imported_setting(line)) {
      omitted_setting_names_.insert(line.name);
      // A line without a value is no assignment, and can be any text.
      if (line.assignment.find('=') != std::string_view::npos && !line.value.empty())
        assignments_.push_back({path, line.name});
      continue;
    }
    omitted_setting_names_.erase(line.name);
    assignments_.push_back({path, line.name, std::string(line.assignment)});
    values_[line.name] = line.value;
    ASSIGN_OR_RETURN(const auto included_paths, list_included_files(directory_, path, line));
    if (!included_paths) continue;
    if (line.name == "include_dir") {
      directories_.insert((path.parent_path() / line.value).lexically_normal());
    }
    for (const fs::path& included_path : *included_paths) {
      RETURN_IF_ERROR(add_settings(included_path.lexically_normal(), depth + 1));
    }
  }
  return {};
}

// An omitted assignment also removes the earlier ones, whose values would otherwise take effect.
void ConfigurationReader::write_assignments() {
  for (const auto& [path, name, text] : assignments_) {
    if (omitted_setting_names_.contains(name)) {
      contents_[path] += fmt::format("# pagestore has not imported the value of {}.\n", name);
    } else if (!text.empty()) {
      contents_[path] += text + '\n';
    }
  }
}

// Returns the path in the backup of the file that setting_name selects, or an empty path. The
// location of the source's data directory is unknown unless data_directory states it, so the
// result is then the longest suffix of the value that the backup has.
fs::path ConfigurationReader::find_rule_file(const std::string& setting_name,
                                             const char* default_name) const {
  const auto entry = values_.find(setting_name);
  if (entry == values_.end()) return default_name;
  const fs::path value = fs::path(entry->second).lexically_normal();
  fs::path path;
  if (const auto root = values_.find("data_directory");
      root != values_.end() && value.is_absolute()) {
    path = value.lexically_relative(fs::path(root->second).lexically_normal());
  } else {
    const std::string text = ("/" / value).string();
    for (size_t index = 0; path.empty() && index != std::string::npos;
         index = text.find('/', index + 1)) {
      if (std::error_code error; fs::is_regular_file(directory_ / text.substr(index + 1), error))
        path = text.substr(index + 1);
    }
  }
  if (leaves_directory(path)) path.clear();
  log_warning("rule_file_selected",
              {{"name", setting_name}, {"value", entry->second}, {"imported_path", path.string()}});
  return path;
}

// NOLINTNEXTLINE(misc-no-recursion): kMaxIncludeDepth bounds the depth.
Status ConfigurationReader::add_rules(const fs::path& source_path, const fs::path& path,
                                      size_t name_field_count, int depth) {
  if (depth > kMaxIncludeDepth) return {};
  ASSIGN_OR_RETURN(const auto content, read_new_file(source_path, path));
  if (!content) return {};
  FilteredRules rules = filter_authentication_rules(to_text(*content), name_field_count);
  if (rules.has_removed_value) log_warning("secret_options_removed", {{"path", path.string()}});
  contents_[path] = std::move(rules.text);
  for (const auto& [included_path, has_only_names] : rules.includes) {
    RETURN_IF_ERROR(add_rules((source_path.parent_path() / included_path).lexically_normal(),
                              (path.parent_path() / included_path).lexically_normal(),
                              has_only_names ? SIZE_MAX : 0, depth + 1));
  }
  for (const auto& [name, value] : rules.directives) {
    ASSIGN_OR_RETURN(const auto source_paths,
                     list_included_files(directory_, source_path, {.name = name, .value = value}));
    if (!source_paths) {
      log_warning("included_rules_not_imported", {{"path", path.string()}, {"value", value}});
      continue;
    }
    const fs::path target = (path.parent_path() / value).lexically_normal();
    const bool is_directory = name == "include_dir";
    if (is_directory) directories_.insert(target);
    for (const fs::path& source : *source_paths) {
      RETURN_IF_ERROR(add_rules(source.lexically_normal(),
                                is_directory ? target / source.filename() : target,
                                name_field_count, depth + 1));
    }
  }
  return {};
}

// An absolute path can be within the source's data directory, whose location the backup lacks.
bool ConfigurationReader::needs_omitted_ssl_file() const {
  for (const auto& [name, value] : values_) {
    if (!name.starts_with("ssl_") || !(name.ends_with("_file") || name.ends_with("_dir"))) continue;
    if (!value.empty() && fs::path(value).is_relative()) return true;
    for (size_t index = 0; index + 1 < value.size(); ++index) {
      std::error_code error;
      if (value[index] == '/' && fs::exists(directory_.string() + value.substr(index), error)) {
        return true;
      }
    }
  }
  return omitted_setting_names_.contains("ssl_passphrase_command");
}

Status ConfigurationReader::log_omissions() const {
  if (!omitted_setting_names_.empty()) {
    log_warning("settings_not_imported",
                {{"names", fmt::to_string(fmt::join(omitted_setting_names_, ", "))}});
  }
  ASSIGN_OR_RETURN(std::vector<std::string> names, list_file_names(directory_));
  for (const std::string_view name : kStandardNames) std::erase(names, name);
  for (const auto& [path, content] : contents_) std::erase(names, path.begin()->string());
  std::set<fs::path> parents = directories_;
  for (const auto& [path, content] : contents_) parents.insert(path.parent_path());
  for (const fs::path& parent : parents) {
    // names has the omitted directories, such as that of the server's logs.
    if (parent.empty() || parent == "." || std::ranges::count(names, parent.begin()->string()) != 0)
      continue;
    for (const std::string& name :
         list_file_names(directory_ / parent).value_or(std::vector<std::string>())) {
      const fs::path path = parent / name;
      if (!contents_.contains(path) && !parents.contains(path)) names.push_back(path);
    }
  }
  if (!names.empty()) {
    log_warning("files_not_imported", {{"names", fmt::to_string(fmt::join(names, ", "))}});
  }
  return {};
}

Result<std::vector<BackupFile>> ConfigurationReader::read_files(uint16_t major_version) {
  contents_["PG_VERSION"] = format_version_file(major_version);
  RETURN_IF_ERROR(add_settings("postgresql.conf", 0));
  RETURN_IF_ERROR(add_settings(kAutomaticConfigurationName, 0));
  write_assignments();
  for (const auto& [setting_name, name] :
       {std::pair("hba_file", "pg_hba.conf"), std::pair("ident_file", "pg_ident.conf")}) {
    RETURN_IF_ERROR(add_rules(find_rule_file(setting_name, name), name, kNameFieldCount, 0));
  }
  // The server creates only the last component of log_directory.
  if (const fs::path path = values_["log_directory"]; !leaves_directory(path)) {
    directories_.insert(path.lexically_normal());
  }
  if (values_.contains("ssl") && values_["ssl"] != "off" && needs_omitted_ssl_file()) {
    log_warning("ssl_disabled", {{"cause",
                                  "keys, certificates and ssl_passphrase_command are not imported, "
                                  "so restores have ssl=off"}});
    contents_[kAutomaticConfigurationName] +=
        "\n# pagestore does not store keys or certificates.\nssl = off\n";
  }
  RETURN_IF_ERROR(log_omissions());
  std::vector<BackupFile> files;
  for (const fs::path& path : directories_) {
    if (!path.empty()) files.push_back({path, /*is_directory=*/true});
  }
  for (const auto& [path, content] : contents_) {
    files.push_back({path, /*is_directory=*/false, Bytes(to_bytes(content))});
  }
  return files;
}

}  // namespace

Result<std::vector<BackupFile>> read_imported_configuration(const fs::path& directory,
                                                            uint16_t major_version) {
  return ConfigurationReader(directory).read_files(major_version);
}

}  // namespace pagestore::postgres
