#pragma once

#include "mount/inherited_segment.h"

namespace pagestore::mount {

// An open file of an overlay. Copies share the descriptor. Thread-safe.
struct OverlayFile {
  // After success, the blocks can be read from local_file.
  [[nodiscard]] std::error_code fetch_blocks(BlockRange range) const {
    return segment ? segment->fetch_blocks(*local_file, range) : std::error_code();
  }
  [[nodiscard]] std::error_code write_at(uint64_t offset, ByteSpan bytes) const {
    return segment ? segment->write_at(*local_file, offset, bytes)
                   : local_file->write_at(offset, bytes);
  }
  [[nodiscard]] std::error_code set_size(uint64_t size) const {
    return segment ? segment->set_size(*local_file, size) : local_file->set_size(size);
  }
  [[nodiscard]] std::error_code sync_data() const {
    return segment ? segment->sync_data(*local_file) : local_file->sync_data();
  }

  std::shared_ptr<SystemFile> local_file;
  std::shared_ptr<InheritedSegment> segment;  // Null if the file does not depend on the store.
};

}  // namespace pagestore::mount
