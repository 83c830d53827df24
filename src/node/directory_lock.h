#pragma once

#include <string>

#include "base/result.h"
#include "node/descriptor.h"
#include "runtime/scheduler.h"

namespace pagestore {

// An exclusive lock on a directory, released on destruction or when the process exits.
class DirectoryLock {
 public:
  // Creates directory if it is missing. Returns kConflict if it stays locked for timeout.
  static Result<DirectoryLock> acquire(const std::string& directory, Duration timeout);

 private:
  explicit DirectoryLock(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Descriptor descriptor_;
};

}  // namespace pagestore
