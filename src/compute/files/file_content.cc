#include "compute/files/file_content.h"

#include "compute/metrics.h"

namespace pagestore::compute {
namespace {

BlockNumber count_blocks(uint64_t size) { return (size + kPageSize - 1) / kPageSize; }

}  // namespace

const Buffer& get_zero_page() {
  static constexpr Page kZeros{};
  static const Buffer page(nullptr, kZeros);
  return page;
}

Task<Reply<std::vector<Buffer>>> FileContent::read_bytes(uint64_t offset, size_t byte_count) {
  const uint64_t end_offset = std::min(offset + byte_count, size_);
  if (offset >= end_offset) co_return std::vector<Buffer>();
  const BlockNumber first_block = offset / kPageSize;
  auto parts = co_await read_blocks(first_block, count_blocks(end_offset) - first_block);
  if (!parts) co_return ErrorReply(std::errc::io_error);
  parts->back() = parts->back().get_slice(0, (end_offset - 1) % kPageSize + 1);
  parts->front() =
      parts->front().get_slice(offset % kPageSize, parts->front().size() - offset % kPageSize);
  co_return std::move(*parts);
}

Task<Reply<>> MutableContent::write_bytes(uint64_t offset, Buffer bytes) {
  const Semaphore::Permit permit = co_await change_mutex_.acquire();
  if (offset + bytes.size() > size_) change_size(offset + bytes.size());
  for (size_t index = 0; index < bytes.size();) {
    const uint64_t part_offset = offset + index;
    const Buffer part =
        bytes.get_slice(index, std::min(bytes.size() - index, kPageSize - part_offset % kPageSize));
    const Status status =
        co_await (part.size() == kPageSize ? write_block(part_offset / kPageSize, part)
                                           : write_part(part_offset, part));
    if (!status) co_return report_loss(status.error());
    index += part.size();
  }
  co_return {};
}

Task<Reply<>> MutableContent::set_size(uint64_t size) {
  const Semaphore::Permit permit = co_await change_mutex_.acquire();
  if (size < size_ && size % kPageSize != 0) {
    const Status status =
        co_await write_part(size, ByteSpan(get_zero_page()).subspan(size % kPageSize));
    if (!status) co_return report_loss(status.error());
  }
  change_size(size);
  co_return {};
}

void MutableContent::change_size(uint64_t size) {
  change_block_count(count_blocks(std::exchange(size_, size)), count_blocks(size));
}

Task<Status> MutableContent::write_part(uint64_t offset, ByteSpan bytes) {
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> blocks,
                      co_await read_blocks(offset / kPageSize, 1));
  Bytes block(blocks.front());
  std::ranges::copy(bytes, &block[offset % kPageSize]);
  co_return co_await write_block(offset / kPageSize, std::move(block));
}

Reply<> MutableContent::report_loss(const Error& error) const {
  on_loss_(error);
  return ErrorReply(std::errc::io_error);
}

Reply<> MutableContent::check_quota(const LocalSpace& space, uint64_t offset,
                                    ByteSpan bytes) const {
  if (offset + bytes.size() <= size_ || space.has_room(bytes.size())) return {};
  get_metrics().quota_refusals.Increment();
  return ErrorReply(std::errc::no_space_on_device);
}

}  // namespace pagestore::compute
