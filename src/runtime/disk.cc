#include "runtime/disk.h"

namespace pagestore {

Task<Result<RangeContents>> File::read_in_background(std::vector<FileRange> ranges) {
  RangeContents contents;
  for (const FileRange& range : ranges) {
    Future<Result<Buffer>> bytes = read(range.offset, range.byte_count);
    if (!bytes.is_ready()) ++contents.device_read_count;
    CO_ASSIGN_OR_RETURN(contents.buffers.emplace_back(), co_await bytes);
  }
  co_return contents;
}

}  // namespace pagestore
