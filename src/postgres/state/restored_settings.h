// The configuration of a restored server.
#pragma once

#include "postgres/control_file.h"
#include "postgres/data_directory.h"
#include "postgres/state/detached_configuration.h"

namespace pagestore::postgres {

// Is 0 in a server that does not replace its source.
constexpr std::string_view kSubscriptionWorkerSetting = "max_logical_replication_workers";

// A raised limit of replication origins has this many unused ones. It must not fall below the
// source's limit, which can be in a config_file, and which also applies to slots before release 18.
constexpr size_t kSpareOriginCount = 1024;

// Starts an imported postgresql.conf that the source may not have read.
constexpr std::string_view kUnconfirmedMainHeading =
    "# The source had another config_file, so these may not be its settings.\n";

// What the restored data requires of the configuration.
struct RequiredSettings {
  ServerParameters parameters;
  uint32_t wal_segment_size = 0;
  size_t origin_count = 0;
  bool has_tablespaces = false;
  bool replaces_source = false;  // See RestorePoint.
};

// Returns the settings that pg_control and the WAL record, with their values in parameters.
[[nodiscard]] SettingValues list_logged_settings(const ServerParameters& parameters);

// Completes the configuration files that have been copied from the base backup: creates the missing
// ones, calls detach_configuration, and adds the required settings that the files lack. A restore,
// a mount, a compute and a replica all get their settings from this function.
Status write_restored_settings(const DataDirectoryWriter& writer, const RequiredSettings& required);

// Returns the lines that postgresql.auto.conf needs in addition if config_file replaces
// postgresql.conf. That file can be the source's own, and can lack the logged settings.
[[nodiscard]] std::string format_config_file_overrides(const ServerParameters& parameters,
                                                       uint16_t major_version);

// Returns the values that write_restored_settings has appended to automatic_content, which is that
// of postgresql.auto.conf, and any later ones.
[[nodiscard]] SettingValues list_overrides(std::string_view automatic_content);

// Returns true if write_restored_settings has had to create postgresql.conf in directory, or if
// that has kUnconfirmedMainHeading.
Result<bool> lacks_main_file_of_source(const std::filesystem::path& directory);

// For a data directory of release 0.3.0 or earlier, whose overrides ALTER SYSTEM RESET ALL removes.
// Appends to postgresql.conf those whose settings postgresql.auto.conf still has, which changes no
// effective value. Has no effect on another directory.
Status add_missing_overrides(const std::filesystem::path& directory);

}  // namespace pagestore::postgres
