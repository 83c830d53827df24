// The command line of the PostgreSQL server.
#pragma once

#include <vector>

#include "compute/compute.h"
#include "fuse/file_owner.h"
#include "node/child_process.h"

namespace pagestore::compute {

// Returns the path of the `postgres` of major_version: in bin_directory, and without that in
// `pg_config --bindir` or in the distribution's package.
Result<std::string> find_postgres_program(const std::optional<std::string>& bin_directory,
                                          uint16_t major_version);

// Returns value as libpq's connection strings need it.
[[nodiscard]] std::string quote_connection_value(const std::string& value);
// Returns libpq's parameters for the server whose postmaster.pid has status_file_content.
[[nodiscard]] std::string format_connection_string(ByteSpan status_file_content);

// Returns the defaults that any setting of the user overrides.
[[nodiscard]] std::string format_default_settings(uint16_t major_version);

// postgres_options override the defaults of a compute, but not the settings that durability
// requires.
[[nodiscard]] std::vector<std::string> make_postgres_command(const std::string& program,
                                                             const ComputeOptions& options);

// Returns true if postgres_options name the setting, in any spelling.
[[nodiscard]] bool has_setting_option(const ComputeOptions& options, std::string_view name);
[[nodiscard]] inline bool has_config_file_option(const ComputeOptions& options) {
  return has_setting_option(options, "config_file");
}
// Returns true if the command line sets full_page_writes, so that no file can change it.
[[nodiscard]] bool has_fixed_page_images(const ComputeOptions& options);

// Runs command as owner, without the token.
Result<ChildProcess> start_postgres_process(std::vector<std::string> command,
                                            const fuse::FileOwner& owner);

// The process prints the value of a setting. It fails if command has an invalid option, or if owner
// cannot reach its data directory.
Result<ChildProcess> start_setting_query(std::vector<std::string> command,
                                         const std::string& setting_name,
                                         const fuse::FileOwner& owner);

}  // namespace pagestore::compute
