#include "compute/wal/wal_segment.h"

#include "base/log.h"
#include "postgres/wal_format.h"

namespace pagestore::compute {
namespace {

static_assert(postgres::kWalPageSize == kPageSize);

Reply<> make_reply(const Status& status) {
  return status ? Reply<>() : ErrorReply(std::errc::io_error);
}

}  // namespace

Task<Reply<>> WalSegment::write_bytes(uint64_t offset, Buffer bytes) {
  co_return make_reply(co_await wal_.write_bytes(start_lsn_ + offset, std::move(bytes)));
}

Task<Reply<>> WalSegment::set_size(uint64_t /*size*/) {
  co_return ErrorReply(std::errc::operation_not_supported);
}

Task<Reply<>> WalSegment::sync_content() { co_return make_reply(co_await wal_.sync_writes()); }

Task<Reply<std::vector<Buffer>>> WalSegment::read_for_recovery(uint64_t offset, size_t byte_count) {
  const uint64_t end_offset = std::min(offset + byte_count, size_);
  wal_.record_cached_read(start_lsn_ + end_offset);
  std::vector<Buffer> pages;
  while (offset < end_offset) {
    const auto parts =
        co_await read_bytes(offset, std::min(end_offset - offset, kPageSize - offset % kPageSize));
    if (!parts) co_return parts;
    offset += pages.emplace_back(parts->front()).size();
  }
  co_return pages;
}

Task<Result<std::vector<Buffer>>> WalSegment::read_blocks(BlockNumber first_block,
                                                          BlockNumber block_count) {
  // PostgreSQL's readers of records read single pages. Those that copy WAL read larger ranges.
  const bool allows_gaps = block_count == 1;
  std::vector<Buffer> pages;
  for (Lsn lsn = start_lsn_ + first_block * kPageSize; pages.size() < block_count;
       lsn = lsn + kPageSize) {
    Result<Buffer> page = co_await wal_.read_page(lsn, allows_gaps);
    if (!page) log_warning("wal_read_failed", {{"lsn", lsn}, {"error", page.error()}});
    CO_ASSIGN_OR_RETURN(pages.emplace_back(), std::move(page));
  }
  co_return pages;
}

}  // namespace pagestore::compute
