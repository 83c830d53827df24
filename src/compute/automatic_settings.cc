#include "compute/automatic_settings.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/log.h"

namespace pagestore::compute {
namespace {

constexpr std::string_view kAlteredNamesPrefix = "# Changed by ALTER SYSTEM: ";
// Release 0.3.0 has not saved this line.
constexpr std::string_view kDetachedMark = "# Has no line of the role of a source.\n";

// Returns the last value, which is the one that takes effect.
std::optional<std::string> find_value(std::string_view content, std::string_view name) {
  std::optional<std::string> value;
  for (const postgres::ConfigurationLine& line : postgres::parse_configuration_lines(content)) {
    if (line.name == name) value = line.value;
  }
  return value;
}

void set_value(std::string& content, std::string_view name, const std::string& value) {
  if (find_value(content, name) != value) content += fmt::format("{} = '{}'\n", name, value);
}

// For a file that release 0.3.0 has saved. Its restore has put two overrides after the lines of the
// source, and ALTER SYSTEM moves a setting to the end of the file. If it has moved or removed both,
// any line can be the source's, except those two.
std::string remove_source_lines(std::string_view content, bool is_copy) {
  const auto lines = postgres::parse_configuration_lines(content);
  std::map<std::string_view, size_t> override_indexes{{"archive_mode", lines.size()},
                                                      {"synchronous_standby_names", lines.size()}};
  for (size_t index = 0; index < lines.size(); ++index) {
    if (const auto entry = override_indexes.find(lines[index].name);
        entry != override_indexes.end())
      entry->second = index;
  }
  const size_t end_index = std::ranges::min(override_indexes | std::views::values);
  std::string result;
  for (size_t index = 0; index < lines.size(); ++index) {
    const std::string& name = lines[index].name;
    if (index < end_index && (postgres::is_role_of_source(name) ||
                              (is_copy && name == postgres::kSubscriptionWorkerSetting))) {
      log_warning("setting_disabled", {{"file", "postgresql.auto.conf"}, {"name", name}});
    } else {
      result += lines[index].text;
    }
  }
  return result;
}

}  // namespace

std::string AutomaticSettings::make_initial_content(std::string_view restored_content,
                                                    std::optional<std::string_view> saved_content,
                                                    const postgres::ServerParameters& parameters,
                                                    bool has_slots, bool is_copy) {
  const postgres::SettingValues logged_values = postgres::list_logged_settings(parameters);
  std::string content(saved_content.value_or(restored_content));
  if (saved_content) {
    if (content.starts_with(kAlteredNamesPrefix)) {
      const size_t line_size = content.find('\n');
      const std::string names =
          content.substr(kAlteredNamesPrefix.size(), line_size - kAlteredNamesPrefix.size());
      altered_names_ = absl::StrSplit(names, ' ');
      content.erase(0, line_size + 1);
    }
    content = content.starts_with(kDetachedMark) ? content.substr(kDetachedMark.size())
                                                 : remove_source_lines(content, is_copy);
    for (const auto& [name, value] : logged_values) {
      // If neither file has the setting, postgresql.conf or the default has the logged value.
      if (!altered_names_.contains(name) &&
          (find_value(restored_content, name) || find_value(content, name))) {
        set_value(content, name, value);
      }
    }
    // postgresql.conf has these overrides too, but a config_file after -- replaces that file.
    for (const auto& [name, value] : postgres::list_overrides(restored_content)) {
      // That file can have a usable certificate.
      if (name != "ssl" && !logged_values.contains(name) && !find_value(content, name))
        set_value(content, name, value);
    }
    if (constexpr std::string_view kName = postgres::kSubscriptionWorkerSetting;
        is_copy && !find_value(content, kName)) {
      set_value(content, kName, "0");
    }
    // PostgreSQL does not start without it.
    if (has_slots) set_value(content, "wal_level", "logical");
  }
  for (const auto& [name, value] : logged_values) initial_values_[name] = find_value(content, name);
  return content;
}

std::string AutomaticSettings::make_saved_content(std::string_view content) {
  for (const auto& [name, value] : initial_values_) {
    if (find_value(content, name) != value) altered_names_.insert(name);
  }
  if (altered_names_.empty()) return fmt::format("{}{}", kDetachedMark, content);
  return fmt::format("{}{}\n{}{}", kAlteredNamesPrefix, fmt::join(altered_names_, " "),
                     kDetachedMark, content);
}

}  // namespace pagestore::compute
