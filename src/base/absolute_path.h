#pragma once

#include <filesystem>

namespace pagestore {

// Returns path itself if the working directory has been removed, where std::filesystem::absolute
// throws.
[[nodiscard]] inline std::filesystem::path make_absolute_path(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::current_path(error) / path;
}

}  // namespace pagestore
