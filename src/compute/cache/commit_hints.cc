#include "compute/cache/commit_hints.h"

#include "compute/cache/heap_page.h"
#include "postgres/control_file.h"

namespace pagestore::compute {
namespace {

using namespace postgres::heap;

constexpr uint16_t kXminCommitted = 0x0100;
constexpr uint16_t kXminInvalid = 0x0200;
constexpr uint32_t kIdsPerByte = 4;
constexpr uint32_t kIdsPerPage = kIdsPerByte * kPageSize;
constexpr uint8_t kCommittedStatus = 1;
constexpr uint8_t kAbortedStatus = 2;
constexpr size_t kMaxCachedPageCount = 8 * kMiB / kPageSize;

bool precedes(uint32_t id, uint32_t other_id) { return static_cast<int32_t>(id - other_id) < 0; }

// Calls get_hint(id, committed_bit, aborted_bit) for each missing hint, and sets the returned bit.
template <typename GetHint>
bool add_missing_hints(Page& page, GetHint get_hint) {
  return edit_tuple_headers(page, [&](TupleHeader& header) {
    if ((header.infomask & kMovedByVacuum) != 0) return;
    if ((header.infomask & kXminFrozen) == 0 && header.xmin >= postgres::kFirstNormalTransactionId)
      header.infomask |= get_hint(header.xmin, kXminCommitted, kXminInvalid);
    // PostgreSQL 9.2 has marked a lock with kXmaxExclusiveLock alone.
    constexpr uint16_t kExcludingBits =
        kXmaxCommitted | kXmaxInvalid | kXmaxIsMulti | kXmaxLockOnly | kXmaxExclusiveLock;
    if ((header.infomask & kExcludingBits) == 0 &&
        header.xmax >= postgres::kFirstNormalTransactionId)
      header.infomask |= get_hint(header.xmax, kXmaxCommitted, kXmaxInvalid);
  });
}

}  // namespace

bool CommitHints::has_only_settled_ids(Page page) const {
  bool is_settled = true;
  add_missing_hints(page, [&](uint32_t id, uint16_t /*committed_bit*/, uint16_t /*aborted_bit*/) {
    is_settled &= precedes(id, get_horizon());
    return uint16_t{0};
  });
  return is_settled;
}

Task<bool> CommitHints::set_hints(Page& page) {
  const uint32_t horizon = get_horizon();
  // Other calls can clear the cache during a read.
  absl::flat_hash_map<uint32_t, Buffer> pages;
  uint32_t last_number = UINT32_MAX;
  add_missing_hints(page, [&](uint32_t id, uint16_t /*committed_bit*/, uint16_t /*aborted_bit*/) {
    if (precedes(id, horizon) && id / kIdsPerPage != last_number)
      pages.try_emplace(last_number = id / kIdsPerPage);
    return uint16_t{0};
  });
  if (pages.empty()) co_return false;
  for (auto& [number, statuses] : pages) {
    if (cached_horizon_ != get_horizon() || status_pages_.size() >= kMaxCachedPageCount)
      status_pages_.clear();
    const uint32_t read_horizon = cached_horizon_ = get_horizon();
    if (const auto cached = status_pages_.find(number); cached != status_pages_.end()) {
      statuses = cached->second;
      continue;
    }
    statuses = co_await read_status_(number);
    if (!statuses.empty() && read_horizon == cached_horizon_) status_pages_[number] = statuses;
  }
  co_return add_missing_hints(
      page, [&](uint32_t id, uint16_t committed_bit, uint16_t aborted_bit) -> uint16_t {
        if (!precedes(id, horizon)) return 0;
        const Buffer& statuses = pages.at(id / kIdsPerPage);
        const size_t index = id % kIdsPerPage / kIdsPerByte;
        if (index >= statuses.size()) return 0;
        const uint8_t status = statuses.data()[index] >> (id % kIdsPerByte * 2) & 3;
        if (status == kCommittedStatus) return committed_bit;
        return status == kAbortedStatus ? aborted_bit : 0;
      });
}

}  // namespace pagestore::compute
