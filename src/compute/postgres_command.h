// The command line of the PostgreSQL server.
#pragma once

#include <vector>

#include "compute/compute.h"
#include "fuse/file_owner.h"
#include "node/child_process.h"

namespace pagestore::compute {

// Returns the path of `postgres` in find_postgres_bin_directory(bin_directory).
Result<std::string> find_postgres_program(const std::optional<std::string>& bin_directory);

// Returns kInvalidArgument unless program is a server of major_version.
Status check_program_version(const std::string& program, uint16_t major_version);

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
