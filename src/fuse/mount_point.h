#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/result.h"

namespace pagestore::fuse {

// Removes a mount whose process has been killed, creates the directory if it is missing, and
// returns its absolute path. Fails if it is not empty, if it overlaps the canonical path
// backing_directory, which the message calls backing_name, or if the machine lacks FUSE.
Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path,
                                                  std::string_view backing_name,
                                                  const std::filesystem::path& backing_directory);

// Returns the device of the file system at path, relative to descriptor. An empty path selects
// descriptor itself. Sends no request to a FUSE mount for that, or for its root.
[[nodiscard]] std::optional<dev_t> find_device_id(int descriptor, const char* path);

}  // namespace pagestore::fuse
