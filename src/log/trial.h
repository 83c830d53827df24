// Switches and a trace for the comparison in journal/read-back-on-one-disk.md.
#pragma once

#include <cstdlib>
#include <ctime>
#include <fstream>

namespace pagestore {

inline size_t get_trial_setting(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtoull(value, nullptr, 10) : 0;
}

inline void trace_trial_event(const char* name, size_t amount) {
  if (const char* path = std::getenv("TRIAL_TRACE"); path != nullptr && amount != 0) {
    static thread_local std::ofstream file(path, std::ios::app);
    file << std::time(nullptr) << ' ' << name << ' ' << amount << std::endl;
  }
}

}  // namespace pagestore
