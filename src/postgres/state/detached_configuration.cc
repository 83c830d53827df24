#include "postgres/state/detached_configuration.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/log.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDisabledPrefix = "# Disabled by pagestore restore: ";

bool is_external_location(const ConfigurationLine& line) {
  if (line.name == "log_directory") return leaves_directory(line.value);
  return line.name == "data_directory" || line.name == "config_file" || line.name == "hba_file" ||
         line.name == "ident_file" || line.name == "external_pid_file";
}

// Returns the value that replaces that of line, if line names a socket directory that may be within
// the source's data directory. The default is no substitute, since the user may be unable to write
// it.
std::optional<std::string> replace_socket_directories(const ConfigurationLine& line) {
  if (line.name != "unix_socket_directories") return std::nullopt;
  std::string shared_directories;
  bool has_external_directory = false;
  for (const auto& element :
       absl::StrSplit(line.value, absl::ByAnyChar(", \t\""), absl::SkipEmpty())) {
    const fs::path path = (fs::path(std::string(element)) / "").parent_path();
    if (path == "/tmp" || path == "/run/postgresql" || path == "/var/run/postgresql") {
      shared_directories += path.string() + ",";
    } else {
      has_external_directory |= leaves_directory(path);
    }
  }
  if (!has_external_directory) return std::nullopt;
  return shared_directories + ".";
}

struct Traversal {
  const DataDirectoryWriter& writer;
  std::set<fs::path> visited_paths;
  DetachedSettings settings;
};

// NOLINTNEXTLINE(misc-no-recursion): kMaxIncludeDepth bounds the depth.
Status detach_file(Traversal& traversal, const fs::path& path, int depth) {
  if (depth > kMaxIncludeDepth || !traversal.visited_paths.insert(path).second) return {};
  const fs::path& root = traversal.writer.get_directory();
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(root / path));
  std::string result;
  for (const ConfigurationLine& line : parse_configuration_lines(to_text(content))) {
    ASSIGN_OR_RETURN(const auto included_paths, list_included_files(root, path, line));
    const std::optional<std::string> new_value = replace_socket_directories(line);
    if (new_value) result += fmt::format("{} = '{}'\n", line.name, *new_value);
    if (!included_paths || new_value || is_external_location(line)) {
      log_warning("setting_disabled",
                  {{"file", path.string()}, {"name", line.name}, {"value", line.value}});
      result += kDisabledPrefix;
    } else if (is_role_of_source(line.name)) {
      // The value can be a secret, so it is not logged.
      traversal.settings.disabled_values[line.name] = line.value;
      result += kDisabledPrefix;
    } else {
      traversal.settings.values[line.name] = line.value;
      for (const fs::path& included_path : *included_paths) {
        RETURN_IF_ERROR(detach_file(traversal, included_path.lexically_normal(), depth + 1));
      }
    }
    result += line.text;
  }
  return traversal.writer.write_file(path.native(), to_bytes(result));  // Is never shorter.
}

}  // namespace

bool is_role_of_source(std::string_view name) {
  constexpr auto kPrefixes = std::to_array<std::string_view>({"primary_", "recovery_target"});
  constexpr auto kNames = std::to_array<std::string_view>(
      {"archive_library", "archive_mode", "promote_trigger_file", "recovery_min_apply_delay",
       "sync_replication_slots", "synchronized_standby_slots", "synchronous_standby_names"});
  const bool is_custom = name.find('.') != std::string_view::npos;
  const auto is_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
  if (is_custom) return name == "basebackup_to_shell.command";
  return name.ends_with("_command") || std::ranges::any_of(kPrefixes, is_prefix) ||
         std::ranges::count(kNames, name) != 0;
}

bool leaves_directory(const fs::path& path) {
  return path.is_absolute() || (!path.empty() && *path.lexically_normal().begin() == "..");
}

Result<std::optional<std::vector<fs::path>>> list_included_files(const fs::path& root,
                                                                 const fs::path& path,
                                                                 const ConfigurationLine& line) {
  std::vector<fs::path> paths;
  if (line.name != "include" && line.name != "include_if_exists" && line.name != "include_dir")
    return paths;
  const fs::path target = path.parent_path() / line.value;
  std::error_code error;
  if (leaves_directory(target)) return std::nullopt;
  if (!fs::exists(root / target, error)) {
    if (line.name == "include_if_exists" && !error) return paths;
    return std::nullopt;
  }
  if (line.name != "include_dir") {
    paths.push_back(target);
  } else if (fs::is_directory(root / target, error)) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(root / target));
    for (const std::string& name : names) {
      if (name.ends_with(".conf") && !name.starts_with('.')) paths.push_back(target / name);
    }
  }
  std::erase_if(paths,
                [&](const fs::path& entry) { return fs::is_directory(root / entry, error); });
  return paths;
}

Result<DetachedSettings> detach_configuration(const DataDirectoryWriter& writer) {
  Traversal traversal{writer};
  RETURN_IF_ERROR(detach_file(traversal, "postgresql.conf", 0));
  RETURN_IF_ERROR(detach_file(traversal, "postgresql.auto.conf", 0));
  return std::move(traversal.settings);
}

}  // namespace pagestore::postgres
