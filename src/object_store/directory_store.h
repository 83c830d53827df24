#pragma once

#include "object_store/object_store.h"

namespace pagestore {

// Stores each object as a file under root_directory, which is created if necessary. Any number of
// processes may share it. runtime uses the operating system's files.
Result<std::unique_ptr<ObjectStore>> open_directory_store(Runtime& runtime,
                                                          const std::string& root_directory);

}  // namespace pagestore
