#pragma once

#include "postgres/data_directory.h"

namespace pagestore::postgres {

// The content of the relation files of a base backup, in any order.
class RelationFileSource {
 public:
  virtual ~RelationFileSource() = default;

  // Skips the rest of the current file. Returns nullopt after the last.
  virtual Result<std::optional<ForkSegment>> open_next_file() = 0;
  // Fills bytes from the current file, or fails.
  virtual Status read_bytes(MutableByteSpan bytes) = 0;
};

}  // namespace pagestore::postgres
