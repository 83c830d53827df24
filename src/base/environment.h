#pragma once

#include <cstdlib>
#include <string>

namespace pagestore {

// Returns default_value if the variable is unset or empty.
[[nodiscard]] inline std::string get_environment_variable(const char* name,
                                                          std::string default_value = "") {
  const char* value = std::getenv(name);
  if (value == nullptr || *value == '\0') return default_value;
  return value;
}

}  // namespace pagestore
