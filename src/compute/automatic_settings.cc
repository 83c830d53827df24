#include "compute/automatic_settings.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

namespace pagestore::compute {
namespace {

constexpr std::string_view kAlteredNamesPrefix = "# Changed by ALTER SYSTEM: ";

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
    for (const auto& [name, value] : logged_values) {
      // If neither file has the setting, postgresql.conf or the default has the logged value.
      if (!altered_names_.contains(name) &&
          (find_value(restored_content, name) || find_value(content, name))) {
        set_value(content, name, value);
      }
    }
    // postgresql.conf has this line too, but a config_file after -- replaces that file.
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
  if (altered_names_.empty()) return std::string(content);
  return fmt::format("{}{}\n{}", kAlteredNamesPrefix, fmt::join(altered_names_, " "), content);
}

}  // namespace pagestore::compute
