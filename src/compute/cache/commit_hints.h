// Sets the hint bits of fetched heap pages from pg_xact. The store keeps none, so PostgreSQL would
// otherwise set them after each fetch, and write the page again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "base/page_key.h"
#include "compute/transaction_tracker.h"
#include "runtime/task.h"

namespace pagestore::compute {

// Some pages of pg_xact, which have been read since the transactions before horizon were settled.
struct StatusSnapshot {
  // Sets the hints of the transactions before horizon in a heap page. Returns true if it has
  // changed page. The result is incomplete if it needs other pages, which it adds to
  // missing_numbers.
  bool set_hints(Page& page, std::set<uint32_t>& missing_numbers) const;

  uint32_t horizon = 0;
  absl::flat_hash_map<uint32_t, Buffer> pages;
};

// A transaction is settled if it had ended before the last completed checkpoint began, or before
// the server's start. No process then considers it running, and the file has its final status.
class CommitHints {
 public:
  // Returns a page of pg_xact, which can be short or empty.
  using StatusReader = std::function<Task<Buffer>(uint32_t page_number)>;
  using SnapshotPtr = std::shared_ptr<const StatusSnapshot>;

  // Every transaction before first_id has ended before the server's start.
  CommitHints(const TransactionTracker& transactions, uint32_t first_id, StatusReader read_status)
      : transactions_(transactions), first_id_(first_id), read_status_(std::move(read_status)) {}

  // Needs a heap page. If it returns true, every later snapshot sets the same hints.
  [[nodiscard]] bool has_only_settled_ids(Page page) const;
  // Returns the recently used pages at the current horizon.
  [[nodiscard]] SnapshotPtr get_snapshot();
  // Returns a snapshot with the horizon and the pages of base, and with those of page_numbers.
  Task<SnapshotPtr> extend_snapshot(SnapshotPtr base, std::set<uint32_t> page_numbers);

 private:
  [[nodiscard]] uint32_t get_horizon() const {
    return transactions_.get_oldest_active_id().value_or(first_id_);
  }

  const TransactionTracker& transactions_;
  const uint32_t first_id_;
  const StatusReader read_status_;
  SnapshotPtr snapshot_;
};

}  // namespace pagestore::compute
