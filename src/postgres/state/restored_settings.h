// The configuration of a restored server.
#pragma once

#include "postgres/control_file.h"
#include "postgres/data_directory.h"
#include "postgres/state/detached_configuration.h"

namespace pagestore::postgres {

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
// ones, and calls detach_configuration. Adds to postgresql.auto.conf the required settings that the
// files lack, and those that detach the server from the source's archive and standbys.
Status write_restored_settings(const DataDirectoryWriter& writer, const RequiredSettings& required);

}  // namespace pagestore::postgres
