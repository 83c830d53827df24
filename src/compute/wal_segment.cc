#include "compute/wal_segment.h"

#include "base/log.h"

namespace pagestore::compute {
namespace {

static_assert(postgres::kWalPageSize == kPageSize);

Reply<> make_reply(const Status& status) {
  return status ? Reply<>() : ErrorReply(std::errc::io_error);
}

}  // namespace

Task<Reply<>> WalSegment::write_bytes(uint64_t offset, Buffer bytes) {
  co_return make_reply(co_await appender_.write_pages(start_lsn_ + offset, std::move(bytes)));
}

Task<Reply<>> WalSegment::set_size(uint64_t /*size*/) {
  co_return ErrorReply(std::errc::operation_not_supported);
}

Task<Reply<>> WalSegment::sync_content() {
  co_return make_reply(co_await appender_.wait_for_acknowledgement());
}

Task<Result<std::vector<Buffer>>> WalSegment::read_blocks(BlockNumber first_block,
                                                          BlockNumber block_count) {
  std::vector<Buffer> pages;
  for (Lsn lsn = start_lsn_ + first_block * kPageSize; pages.size() < block_count;
       lsn = lsn + kPageSize) {
    Result<Buffer> page = get_zero_page();
    if (const Buffer* recent_page = appender_.find_recent_page(lsn)) {
      page = *recent_page;
    } else if (lsn + kPageSize <= appender_.get_acknowledged_lsn()) {
      page = co_await reader_.read_wal(lsn, kPageSize);
      if (!page) log_warning("wal_read_failed", {{"lsn", lsn}, {"error", page.error()}});
    }
    CO_ASSIGN_OR_RETURN(pages.emplace_back(), std::move(page));
  }
  co_return pages;
}

}  // namespace pagestore::compute
