#pragma once

#include "mount/inherited_segment.h"

namespace pagestore::mount {

// An open file of an overlay. Copies share the descriptor. Thread-safe.
struct OverlayFile {
  [[nodiscard]] std::error_code fetch_blocks(BlockRange range) const {
    return segment ? segment->fetch_blocks(*local_file, range) : std::error_code();
  }
  [[nodiscard]] SystemResult<size_t> read_at(uint64_t offset, MutableByteSpan bytes) const {
    return segment ? segment->read_at(*local_file, offset, bytes)
                   : local_file->read_at(offset, bytes);
  }
  // The kernel does not pass sync(2) and syncfs(2) to a FUSE server, so both write_at and set_size
  // return only when the change is durable.
  [[nodiscard]] std::error_code write_at(uint64_t offset, ByteSpan bytes) const {
    const uint64_t failed_sync_count = local_file->get_failed_sync_count();
    const std::error_code error = segment ? segment->write_at(*local_file, offset, bytes)
                                          : local_file->write_at(offset, bytes);
    return error ? error : sync_change(failed_sync_count);
  }
  [[nodiscard]] std::error_code set_size(uint64_t size) const {
    const uint64_t failed_sync_count = local_file->get_failed_sync_count();
    const std::error_code error =
        segment ? segment->set_size(*local_file, size) : local_file->set_size(size);
    return error ? error : sync_change(failed_sync_count);
  }
  // failed_sync_count is from before the change, whose error another thread's sync can receive.
  [[nodiscard]] std::error_code sync_change(uint64_t failed_sync_count) const {
    const std::error_code error = sync_data();
    if (error || local_file->get_failed_sync_count() == failed_sync_count) return error;
    return make_error_code(std::errc::io_error);
  }
  [[nodiscard]] std::error_code sync_data() const {
    return segment ? segment->sync_data(*local_file) : local_file->sync_data();
  }

  std::shared_ptr<SystemFile> local_file;
  std::shared_ptr<InheritedSegment> segment;  // Null if the file does not depend on the store.
};

}  // namespace pagestore::mount
