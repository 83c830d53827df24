#pragma once

#include <filesystem>

#include "base/result.h"

namespace pagestore::fuse {

// Removes a mount whose process has been killed, creates the directory if it is missing, and
// returns its absolute path. Fails if it is not empty, if it overlaps the canonical path
// backing_directory, which the message calls backing_name, or if the machine lacks FUSE.
Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path,
                                                  std::string_view backing_name,
                                                  const std::filesystem::path& backing_directory);

}  // namespace pagestore::fuse
