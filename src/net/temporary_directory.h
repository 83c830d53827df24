#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace pagestore {

// A new directory for a test or a benchmark, which is removed on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(std::filesystem::temp_directory_path() / "pagestore-XXXXXX") {
    CHECK(::mkdtemp(path_.data()) != nullptr, "path={}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace pagestore
