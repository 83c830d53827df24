// Removes the references to the source's files and peers from a restored configuration.
#pragma once

#include <map>

#include "postgres/data_directory.h"
#include "postgres/state/configuration_line.h"

namespace pagestore::postgres {

// PostgreSQL refuses a configuration with deeper includes.
constexpr int kMaxIncludeDepth = 10;

// Ignores symbolic links, which a restored directory does not have.
[[nodiscard]] bool leaves_directory(const std::filesystem::path& path);

// Returns the files that a line of the file at root / path includes, relative to root, or nullopt
// if root lacks them.
Result<std::optional<std::vector<std::filesystem::path>>> list_included_files(
    const std::filesystem::path& root, const std::filesystem::path& path,
    const ConfigurationLine& line);

// The last value of each setting, by its name in lower case.
using SettingValues = std::map<std::string, std::string, std::less<>>;

// Returns true if the setting ties the server to the source's archive, primary, standbys or past
// recovery. Release 0.2.1 and earlier have stored shell commands, also those of modules.
[[nodiscard]] bool is_role_of_source(std::string_view name);

struct DetachedSettings {
  SettingValues values;           // Of the lines that remain.
  SettingValues disabled_values;  // Of shell commands and the other settings of the source's role.
};

// In postgresql.conf, postgresql.auto.conf and the files that they include, comments out each line
// that includes a file which the directory lacks, moves a file of the server out of the directory,
// is a shell command, or configures the source's archive, recovery or synchronous standbys.
Result<DetachedSettings> detach_configuration(const DataDirectoryWriter& writer);

}  // namespace pagestore::postgres
