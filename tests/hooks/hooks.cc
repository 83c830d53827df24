#include "tests/hooks/hooks.h"

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>

#include "base/test_hook.h"

namespace pagestore {
namespace {

thread_local std::set<std::string, std::less<>> active_hooks;

}  // namespace

ScopedTestHook::ScopedTestHook(std::string name) : name_(std::move(name)) {
  active_hooks.insert(name_);
}

ScopedTestHook::~ScopedTestHook() { active_hooks.erase(name_); }

bool is_test_hook_active(std::string_view name) {
  if (active_hooks.contains(name)) return true;
  static const char* const directory = std::getenv("PAGESTORE_HOOK_DIRECTORY");
  if (directory == nullptr) return false;
  const std::filesystem::path path = std::filesystem::path(directory) / name;
  if (!std::filesystem::exists(path)) return false;
  const std::ofstream marker(path.string() + ".reached");
  return true;
}

}  // namespace pagestore
