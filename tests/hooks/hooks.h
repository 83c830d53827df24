// Activates test hooks in programs that link pagestore_hooks.
//
// A hook is active while a ScopedTestHook names it, or while a file of its name exists in the
// directory PAGESTORE_HOOK_DIRECTORY. In the second case each evaluation creates NAME.reached.
#pragma once

#include <string>

namespace pagestore {

// Applies to the calling thread.
class ScopedTestHook {
 public:
  explicit ScopedTestHook(std::string name);
  ScopedTestHook(const ScopedTestHook&) = delete;
  ~ScopedTestHook();

 private:
  std::string name_;
};

}  // namespace pagestore
