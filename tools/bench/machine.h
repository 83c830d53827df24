// The resources that this process may use.
#pragma once

#include <cstdlib>
#include <string>

#include "base/machine.h"

namespace pagestore::bench {

[[nodiscard]] inline std::string get_temporary_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/tmp";
}

}  // namespace pagestore::bench
