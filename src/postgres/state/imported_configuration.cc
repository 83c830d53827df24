#include "postgres/state/imported_configuration.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <set>

#include "base/log.h"
#include "postgres/backup_paths.h"
#include "postgres/state/access_rules.h"
#include "postgres/state/detached_configuration.h"
#include "postgres/state/imported_settings.h"
#include "postgres/state/restored_settings.h"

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

// A file that imports of release 0.3.0 and earlier lack. It is not restored. Release 0.4.0 has left
// it empty.
constexpr const char* kFilterMarkerName = "pagestore_filtered_configuration";
constexpr std::string_view kMarkerOfInitdb = "initdb\n";
constexpr std::string_view kMarkerOfSource = "source\n";
constexpr std::string_view kOmissionPrefix = "# pagestore has not imported the value of ";
// Starts the comment before the `ssl = off` that an import of any release has added.
constexpr std::string_view kSslOverridePrefix = "# pagestore does not store ";

// The files are those of a base backup, or those that release 0.3.0 or earlier has stored.
enum class InputKind : uint8_t { kBackup, kStoredImport };

// Returns true if the source has named another file than postgresql.conf of its data directory.
bool has_other_main_file(const BaseBackupReader::SourcePaths& source_paths) {
  const auto config_file = source_paths.find("config_file");
  return config_file != source_paths.end() &&
         fs::path(config_file->second).lexically_normal() !=
             (fs::path(source_paths.at("data_directory")) / "postgresql.conf").lexically_normal();
}

class ConfigurationReader {
 public:
  ConfigurationReader(fs::path directory, InputKind input_kind)
      : directory_(std::move(directory)), input_kind_(input_kind) {}

  Result<std::vector<BackupFile>> read_files(uint16_t major_version,
                                             const BaseBackupReader::SourcePaths& source_paths);

 private:
  struct Assignment {
    fs::path path;
    std::string name;
    std::string text;  // Empty if the value is omitted.
  };

  struct RuleFile {
    fs::path path;             // In the backup; empty if that lacks the file.
    bool is_confirmed = true;  // Otherwise the source may have read another file.
    bool is_outside = false;   // The setting's value does not start with data_directory.
  };

  // Reads source_path, which is stored as path. Returns nullopt if path has been added, or if
  // source_path is no file or is behind a link out of the backup.
  Result<std::optional<Bytes>> read_new_file(const fs::path& source_path, const fs::path& path);
  Status add_settings(const fs::path& path, int depth);
  void record_missing_settings();
  void write_assignments();
  Status add_access_rules();
  [[nodiscard]] bool lacks_setting_of_loaded_library() const;
  Status add_rules(const fs::path& source_path, const fs::path& path, size_t name_field_count,
                   int depth);
  [[nodiscard]] RuleFile find_rule_file(const std::string& setting_name,
                                        const char* default_name) const;
  [[nodiscard]] bool needs_omitted_ssl_file() const;
  void disable_ssl();
  Status log_omissions() const;

  const fs::path directory_;
  const InputKind input_kind_;
  std::map<fs::path, std::string> contents_;
  std::set<fs::path> directories_;
  std::vector<Assignment> assignments_;
  SettingValues values_{{"ssl_cert_file", "server.crt"}, {"ssl_key_file", "server.key"}};
  std::set<std::string> omitted_setting_names_;  // Their last assignment is omitted.
  std::set<std::string> uncertain_path_names_;   // A file that the backup lacks may set them last.
  bool lacks_optional_rules_ = false;  // A server would start without an omitted file of rules.
  bool enables_ssl_ = false;           // In any assignment, since ALTER SYSTEM can remove the last.
  bool has_ssl_override_ = false;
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
  ASSIGN_OR_RETURN(const BlockingFile file, open_backup_file(directory_, source_path));
  ASSIGN_OR_RETURN(Bytes content, read_whole_file(file));
  return content;
}

// NOLINTNEXTLINE(misc-no-recursion): kMaxIncludeDepth bounds the depth.
Status ConfigurationReader::add_settings(const fs::path& path, int depth) {
  if (depth > kMaxIncludeDepth) return {};
  ASSIGN_OR_RETURN(const auto content, read_new_file(path, path));
  if (!content) {
    if (!contents_.contains(path) && path != kAutomaticConfigurationName) record_missing_settings();
    return {};
  }
  for (const ConfigurationLine& line : parse_configuration_lines(to_text(*content))) {
    if (input_kind_ == InputKind::kStoredImport && line.text.starts_with(kOmissionPrefix)) {
      const std::string_view rest = line.text.substr(kOmissionPrefix.size());
      const std::string name(rest.substr(0, rest.rfind('.')));
      omitted_setting_names_.insert(name);
      assignments_.push_back({path, name});
    }
    has_ssl_override_ |=
        input_kind_ == InputKind::kStoredImport && line.text.starts_with(kSslOverridePrefix);
    enables_ssl_ |= line.name == "ssl" && line.value != "off";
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
    uncertain_path_names_.erase(line.name);
    ASSIGN_OR_RETURN(const auto included_paths, list_included_files(directory_, path, line));
    if (!included_paths) {
      record_missing_settings();
      continue;
    }
    if (line.name == "include_dir") {
      directories_.insert((path.parent_path() / line.value).lexically_normal());
    }
    for (const fs::path& included_path : *included_paths) {
      RETURN_IF_ERROR(add_settings(included_path.lexically_normal(), depth + 1));
    }
  }
  return {};
}

void ConfigurationReader::record_missing_settings() {
  uncertain_path_names_ = {"data_directory", "hba_file", "ident_file"};
}

// An omitted assignment also removes the earlier ones, whose values would otherwise take effect.
void ConfigurationReader::write_assignments() {
  for (const auto& [path, name, text] : assignments_) {
    if (omitted_setting_names_.contains(name)) {
      contents_[path] += fmt::format("{}{}.\n", kOmissionPrefix, name);
    } else if (!text.empty()) {
      contents_[path] += text + '\n';
    }
  }
}

// A backup does not state the location of its source, so only data_directory shows whether a path
// is inside it. Without it, the probable file is the longest suffix of the path that the backup
// has.
ConfigurationReader::RuleFile ConfigurationReader::find_rule_file(const std::string& setting_name,
                                                                  const char* default_name) const {
  const auto is_file = [this](const fs::path& path) {
    std::error_code error;
    return !leaves_directory(path) && fs::is_regular_file(directory_ / path, error);
  };
  const auto get_value = [this](const std::string& name) {
    const auto entry = values_.find(name);
    return entry == values_.end() ? fs::path() : fs::path(entry->second).lexically_normal();
  };
  const fs::path value = get_value(setting_name);
  const fs::path root = get_value("data_directory");
  RuleFile file{default_name, !uncertain_path_names_.contains(setting_name)};
  const bool has_absolute_paths = value.is_absolute() && root.is_absolute();
  if (has_absolute_paths && !leaves_directory(value.lexically_relative(root))) {
    file.path = value.lexically_relative(root);
    file.is_confirmed &= !uncertain_path_names_.contains("data_directory");
  } else if (!value.empty()) {
    // A relative value depends on the working directory at the source's start, and a value outside
    // of root can lead into it through a symbolic link.
    file = {value.relative_path(), /*is_confirmed=*/false, /*is_outside=*/has_absolute_paths};
    while (file.path.has_parent_path() && !is_file(file.path)) {
      file.path = file.path.native().substr(file.path.native().find('/') + 1);
    }
  }
  // Release 0.3.0 has stored the selected file under the default name.
  if (input_kind_ == InputKind::kStoredImport && !is_file(file.path)) file.path = default_name;
  return is_file(file.path) ? file : RuleFile{};
}

// Such a library would run with the default value, which can grant more than the source's.
// The prefix of a setting can differ from the name of its library.
bool ConfigurationReader::lacks_setting_of_loaded_library() const {
  const auto is_custom = [](const std::string& name) {
    return name.find('.') != std::string::npos;
  };
  return std::ranges::any_of(omitted_setting_names_, is_custom) &&
         std::ranges::any_of(values_, [](const auto& entry) {
           return entry.first.ends_with("_preload_libraries") && has_unknown_module(entry.second);
         });
}

Status ConfigurationReader::add_access_rules() {
  const RuleFile rules = find_rule_file("hba_file", kRulesName);
  RuleFile mappings = find_rule_file("ident_file", "pg_ident.conf");
  // Without mappings, the rules admit fewer clients, so they need not be withheld.
  if (mappings.is_outside && rules.is_confirmed) mappings = {};
  RETURN_IF_ERROR(add_rules(rules.path, kRulesName, kNameFieldCount, 0));
  std::string cause;
  if (!contents_.contains(kRulesName)) {
    cause = "the backup lacks the file that hba_file selects";
  } else if (!rules.is_confirmed || !mappings.is_confirmed) {
    cause = "the backup does not show that hba_file and ident_file select files within it";
  } else if (lacks_optional_rules_) {
    cause = "the backup lacks a file of include_if_exists or include_dir, whose rules can reject";
  } else if (lacks_setting_of_loaded_library()) {
    cause =
        "settings of extensions are omitted, and the defaults of a preloaded library can grant "
        "more";
  }
  RETURN_IF_ERROR(add_rules(mappings.path, "pg_ident.conf", kNameFieldCount, 0));
  if (!cause.empty()) {
    if (contents_.contains(kRulesName)) {
      contents_[kUnconfirmedRulesName] = contents_[kRulesName];
    }
    log_warning("access_rules_uncertain", {{"cause", cause}});
    // Only the copies of release 0.4.0 apply this rule.
    contents_[kRulesName] =
        fmt::format("{}{}.\nlocal all all peer\n", kUncertainRulesPrefix, cause);
  }
  return {};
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
      lacks_optional_rules_ |= name == "include_if_exists";
      continue;
    }
    const fs::path target = (path.parent_path() / value).lexically_normal();
    const bool is_directory = name == "include_dir";
    if (is_directory) directories_.insert(target);
    for (const fs::path& source : *source_paths) {
      const fs::path included_path = is_directory ? target / source.filename() : target;
      RETURN_IF_ERROR(
          add_rules(source.lexically_normal(), included_path, name_field_count, depth + 1));
      lacks_optional_rules_ |= name != "include" && !contents_.contains(included_path);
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

void ConfigurationReader::disable_ssl() {
  const std::string text =
      fmt::format("\n{}keys or certificates.\nssl = off\n", kSslOverridePrefix);
  if (values_["ssl"] != "off") {
    contents_[kAutomaticConfigurationName] += text;
    log_warning("ssl_disabled", {{"cause",
                                  "keys, certificates and ssl_passphrase_command are not imported, "
                                  "so restores have ssl=off"}});
  }
  // ALTER SYSTEM RESET ALL empties postgresql.auto.conf.
  if (contents_.contains("postgresql.conf")) contents_["postgresql.conf"] += text;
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

Result<std::vector<BackupFile>> ConfigurationReader::read_files(
    uint16_t major_version, const BaseBackupReader::SourcePaths& source_paths) {
  contents_["PG_VERSION"] = format_version_file(major_version);
  RETURN_IF_ERROR(add_settings("postgresql.conf", 0));
  RETURN_IF_ERROR(add_settings(kAutomaticConfigurationName, 0));
  // The file is kept, because config_file can include it, or lead to it through a link.
  if (contents_.contains("postgresql.conf") && has_other_main_file(source_paths)) {
    log_warning("configuration_unconfirmed", {{"config_file", source_paths.at("config_file")}});
    contents_["postgresql.conf"] = kUnconfirmedMainHeading;
  }
  write_assignments();
  // The server's values include those of its command line.
  for (const auto& [name, value] : source_paths) {
    values_[name] = value;
    uncertain_path_names_.erase(name);
  }
  RETURN_IF_ERROR(add_access_rules());
  // The server creates only the last component of log_directory.
  if (const fs::path path = values_["log_directory"]; !leaves_directory(path)) {
    directories_.insert(path.lexically_normal());
  }
  if (has_ssl_override_ || (enables_ssl_ && needs_omitted_ssl_file())) disable_ssl();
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

// Omits blank lines.
std::set<std::string> list_lines(std::string_view text) {
  return absl::StrSplit(std::string(text), '\n', absl::SkipWhitespace());
}

// Such a comment of an import has no value of the source.
bool is_generated_comment(std::string_view line) {
  return line.starts_with(kOmissionPrefix) || line.starts_with(kSslOverridePrefix);
}

// Returns true if the stored files have a marker, and are the result of --initdb.
Result<bool> install_files(const fs::path& stored_directory, const DataDirectoryWriter& writer,
                           const ControlFile& backup) {
  const Result<Bytes> marker = read_whole_file(stored_directory / kFilterMarkerName);
  if (!marker && marker.error().code != ErrorCode::kNotFound) return Failure(marker.error());
  if (marker) {
    std::error_code error;
    if (fs::remove(stored_directory / kFilterMarkerName, error))
      fs::copy(stored_directory, writer.get_directory(), fs::copy_options::recursive, error);
    if (error) {
      return make_error(ErrorCode::kIoError, "cannot copy {} to {}: {}", stored_directory.string(),
                        writer.get_directory().string(), error.message());
    }
    if (marker->empty()) return is_result_of_initdb(stored_directory, backup);
    return to_text(*marker) == kMarkerOfInitdb;
  }
  ConfigurationReader reader(stored_directory, InputKind::kStoredImport);
  ASSIGN_OR_RETURN(const auto files, reader.read_files(writer.get_major_version(), {}));
  for (const BackupFile& file : files) {
    RETURN_IF_ERROR(file.is_directory ? writer.create_directory(file.path)
                                      : writer.write_file(file.path, file.content));
  }
  return false;
}

}  // namespace

Result<std::vector<BackupFile>> read_imported_configuration(
    const fs::path& directory, uint16_t major_version,
    const BaseBackupReader::SourcePaths& source_paths, bool has_source) {
  ConfigurationReader reader(directory, InputKind::kBackup);
  ASSIGN_OR_RETURN(auto files, reader.read_files(major_version, source_paths));
  files.push_back({kFilterMarkerName, /*is_directory=*/false,
                   Bytes(to_bytes(has_source ? kMarkerOfSource : kMarkerOfInitdb))});
  return files;
}

Result<bool> has_unfiltered_content(const fs::path& stored_directory, uint16_t major_version) {
  std::error_code error;
  if (fs::exists(stored_directory / kFilterMarkerName, error)) return false;
  ConfigurationReader reader(stored_directory, InputKind::kStoredImport);
  ASSIGN_OR_RETURN(const auto files, reader.read_files(major_version, {}));
  std::set<std::string> kept_lines;
  for (const BackupFile& file : files) {
    kept_lines.merge(list_lines(to_text(file.content)));
  }
  for (fs::recursive_directory_iterator entry(stored_directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->is_regular_file(error)) continue;
    ASSIGN_OR_RETURN(const Bytes content, read_whole_file(entry->path()));
    for (const std::string& line : list_lines(to_text(content))) {
      if (!kept_lines.contains(line) && !is_generated_comment(line)) return true;
    }
  }
  if (!error) return false;
  return make_error(ErrorCode::kIoError, "cannot list {}: {}", stored_directory.string(),
                    error.message());
}

Status install_stored_configuration(const fs::path& stored_directory,
                                    const DataDirectoryWriter& writer, const ControlFile& backup,
                                    uid_t server_user_id) {
  ASSIGN_OR_RETURN(const bool is_from_initdb, install_files(stored_directory, writer, backup));
  return is_from_initdb ? Status() : withhold_access_rules(writer, server_user_id);
}

}  // namespace pagestore::postgres
