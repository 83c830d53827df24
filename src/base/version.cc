#include "base/version.h"

#include <atomic>

#include "base/result.h"

namespace pagestore {
namespace {

std::atomic<uint32_t> active_version = kCurrentVersion;

}  // namespace

uint32_t get_program_version() { return kCurrentVersion; }

uint32_t get_active_version() { return active_version; }

void set_active_version(uint32_t version) {
  CHECK(version >= kMinActiveVersion && version <= kCurrentVersion, "version={}", version);
  active_version = version;
}

}  // namespace pagestore
