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

bool StatusSnapshot::set_hints(Page& page, std::set<uint32_t>& missing_numbers) const {
  uint32_t number = UINT32_MAX;
  ByteSpan statuses;
  return add_missing_hints(
      page, [&](uint32_t id, uint16_t committed_bit, uint16_t aborted_bit) -> uint16_t {
        if (!precedes(id, horizon)) return 0;
        if (std::exchange(number, id / kIdsPerPage) != id / kIdsPerPage) {
          const auto entry = pages.find(number);
          if (entry == pages.end()) missing_numbers.insert(number);
          statuses = entry != pages.end() ? ByteSpan(entry->second) : ByteSpan();
        }
        const size_t index = id % kIdsPerPage / kIdsPerByte;
        if (index >= statuses.size()) return 0;
        const uint8_t status = statuses[index] >> (id % kIdsPerByte * 2) & 3;
        if (status == kCommittedStatus) return committed_bit;
        return status == kAbortedStatus ? aborted_bit : 0;
      });
}

CommitHints::SnapshotPtr CommitHints::get_snapshot() {
  if (snapshot_ == nullptr || snapshot_->horizon != get_horizon() ||
      snapshot_->pages.size() >= kMaxCachedPageCount) {
    snapshot_ = std::make_shared<StatusSnapshot>(get_horizon());
  }
  return snapshot_;
}

Task<CommitHints::SnapshotPtr> CommitHints::extend_snapshot(SnapshotPtr base,
                                                            std::set<uint32_t> page_numbers) {
  const auto result = std::make_shared<StatusSnapshot>(*base);
  for (const uint32_t number : page_numbers) {
    Buffer statuses = co_await read_status_(number);
    result->pages[number] = std::move(statuses);
  }
  if (get_snapshot()->horizon != base->horizon) co_return result;
  // A page whose read has failed is read again.
  const auto cached = std::make_shared<StatusSnapshot>(*snapshot_);
  for (const uint32_t number : page_numbers) {
    if (!result->pages[number].empty()) cached->pages[number] = result->pages[number];
  }
  snapshot_ = cached;
  co_return result;
}

}  // namespace pagestore::compute
