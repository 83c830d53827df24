#include "postgres/state/restored_settings.h"

#include <algorithm>
#include <cstdlib>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

constexpr std::string_view kMainName = "postgresql.conf";
constexpr std::string_view kAutomaticName = "postgresql.auto.conf";
constexpr std::string_view kGeneratedHeading = "# Written by pagestore restore;";
constexpr std::string_view kOverridesHeading = "\n# Added by pagestore restore.\n";

constexpr std::array kLimitNames{"max_connections", "max_worker_processes", "max_wal_senders",
                                 "max_prepared_transactions", "max_locks_per_transaction"};
constexpr std::array kDefaultLimits{"100", "8", "10", "0", "64"};
constexpr std::array kWalLevelNames{"minimal", "replica", "logical"};

struct Parameter {
  std::string_view name;
  std::string value;
  std::string default_value;
};

std::vector<Parameter> list_parameters(const ServerParameters& parameters) {
  const size_t wal_level = std::min<size_t>(parameters.wal_level, kWalLevelNames.size() - 1);
  std::vector<Parameter> entries{
      {"wal_level", kWalLevelNames[wal_level], "replica"},
      {"wal_log_hints", parameters.has_wal_log_hints != 0 ? "on" : "off", "off"},
      {"track_commit_timestamp", parameters.tracks_commit_timestamps != 0 ? "on" : "off", "off"}};
  for (size_t index = 0; index < kLimitNames.size(); ++index) {
    entries.push_back(
        {kLimitNames[index], std::to_string(parameters.limits[index]), kDefaultLimits[index]});
  }
  return entries;
}

// value is a size with an optional unit.
double parse_mebibytes(const std::string& value) {
  const double number = std::strtod(value.c_str(), nullptr);
  if (value.ends_with("TB")) return number * kMiB;
  if (value.ends_with("GB")) return number * kKiB;
  if (value.ends_with("kB")) return number / kKiB;
  return value.ends_with('B') && !value.ends_with("MB") ? number / kMiB : number;
}

std::string get_value(const SettingValues& values, std::string_view name,
                      const std::string& default_value) {
  const auto entry = values.find(name);
  return entry != values.end() ? entry->second : default_value;
}

// The source can have had these settings on its command line, or in files outside its data
// directory.
std::string format_missing_parameters(const SettingValues& values,
                                      const ServerParameters& parameters) {
  std::string text;
  for (const auto& [name, value, default_value] : list_parameters(parameters)) {
    if (get_value(values, name, default_value) != value)
      text += fmt::format("{} = {}\n", name, value);
  }
  return text;
}

std::string format_overrides(const DetachedSettings& settings, const RequiredSettings& required,
                             uint16_t major_version) {
  const SettingValues& values = settings.values;
  std::string text =
      fmt::format("{}archive_mode = off\nsynchronous_standby_names = ''\n", kOverridesHeading);
  if (!required.replaces_source) text += fmt::format("{} = 0\n", kSubscriptionWorkerSetting);
  // The server cannot decrypt its key without the command.
  if (!get_value(settings.disabled_values, "ssl_passphrase_command", "").empty())
    text += "ssl = off\n";
  const uint32_t segment_mib = required.wal_segment_size / kMiB;
  // The server requires two segments. The new values are those of initdb.
  if (parse_mebibytes(get_value(values, "min_wal_size", "80MB")) < 2 * segment_mib) {
    text += fmt::format("min_wal_size = {}MB\n", 5 * segment_mib);
  }
  if (parse_mebibytes(get_value(values, "max_wal_size", "1GB")) < 2 * segment_mib) {
    text += fmt::format("max_wal_size = {}MB\n", 64 * segment_mib);
  }
  const std::string_view origin_setting = get_layouts(major_version).origin_limit_setting;
  if (std::strtoull(get_value(values, origin_setting, "10").c_str(), nullptr, 0) <
      required.origin_count) {
    text += fmt::format("{} = {}\n", origin_setting, required.origin_count + kSpareOriginCount);
  }
  if (required.has_tablespaces) text += "allow_in_place_tablespaces = on\n";
  return text;
}

Status write_if_missing(const DataDirectoryWriter& writer, std::string_view name,
                        std::string_view content) {
  if (std::error_code error; exists(writer.get_directory() / name, error)) return {};
  return writer.write_file(name, to_bytes(fmt::format("{} the base backup has no {}.\n{}",
                                                      kGeneratedHeading, name, content)));
}

Status append_settings(const DataDirectoryWriter& writer, std::string_view name,
                       std::string_view settings) {
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(writer.get_directory() / name));
  return writer.write_file(name, to_bytes(settings), content.size());
}

}  // namespace

SettingValues list_logged_settings(const ServerParameters& parameters) {
  SettingValues values;
  for (const Parameter& parameter : list_parameters(parameters)) {
    values.emplace(parameter.name, parameter.value);
  }
  return values;
}

Status write_restored_settings(const DataDirectoryWriter& writer,
                               const RequiredSettings& required) {
  RETURN_IF_ERROR(
      write_if_missing(writer, kMainName, format_missing_parameters({}, required.parameters)));
  RETURN_IF_ERROR(write_if_missing(writer, kAutomaticName, ""));
  RETURN_IF_ERROR(write_if_missing(writer, "pg_ident.conf", ""));
  ASSIGN_OR_RETURN(const DetachedSettings settings, detach_configuration(writer));
  // ALTER SYSTEM RESET ALL empties postgresql.auto.conf, and config_file replaces postgresql.conf.
  const std::string overrides = format_overrides(settings, required, writer.get_major_version());
  RETURN_IF_ERROR(append_settings(writer, kMainName, overrides));
  return append_settings(
      writer, kAutomaticName,
      overrides + format_missing_parameters(settings.values, required.parameters));
}

std::string format_config_file_overrides(const ServerParameters& parameters,
                                         uint16_t major_version) {
  std::string text = format_missing_parameters({}, parameters);
  if (major_version >= 17) text += "synchronized_standby_slots = ''\n";
  return text;
}

SettingValues list_overrides(std::string_view automatic_content) {
  const size_t offset = automatic_content.rfind(kOverridesHeading);
  if (offset == std::string_view::npos) return {};
  SettingValues values;
  for (const ConfigurationLine& line :
       parse_configuration_lines(automatic_content.substr(offset))) {
    if (!line.name.empty()) values[line.name] = line.value;
  }
  return values;
}

Result<bool> lacks_main_file_of_source(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(directory / kMainName));
  const std::string_view text = to_text(content);
  return text.starts_with(kGeneratedHeading) || text.starts_with(kUnconfirmedMainHeading);
}

Status add_missing_overrides(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const Bytes main_content, read_whole_file(directory / kMainName));
  if (to_text(main_content).find(kOverridesHeading) != std::string_view::npos) return {};
  ASSIGN_OR_RETURN(const Bytes automatic_content, read_whole_file(directory / kAutomaticName));
  const auto lines = parse_configuration_lines(to_text(automatic_content));
  std::string text(kOverridesHeading);
  for (const auto& [name, value] :
       {std::pair<std::string_view, std::string_view>{"archive_mode", "off"},
        {"synchronous_standby_names", "''"},
        {kSubscriptionWorkerSetting, "0"}}) {
    if (std::ranges::count(lines, name, &ConfigurationLine::name) != 0)
      text += fmt::format("{} = {}\n", name, value);
  }
  ASSIGN_OR_RETURN(const BlockingFile file,
                   BlockingFile::open(directory / kMainName, O_WRONLY | O_NOFOLLOW));
  if (Status status = file.write_at(main_content.size(), to_bytes(text)); !status) {
    RETURN_IF_ERROR(file.set_size(main_content.size()));
    return status;
  }
  return file.sync_data();
}

}  // namespace pagestore::postgres
