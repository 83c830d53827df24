// Sets the hint bits of fetched heap pages from pg_xact. The store keeps none, so PostgreSQL would
// otherwise set them after each fetch, and write the page again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/page_key.h"
#include "compute/transaction_tracker.h"
#include "runtime/task.h"

namespace pagestore::compute {

// A transaction is settled if it had ended before the last completed checkpoint began, or before
// the server's start. No process then considers it running, and the file has its final status.
class CommitHints {
 public:
  // Returns a page of pg_xact, which can be short or empty.
  using StatusReader = std::function<Task<Buffer>(uint32_t page_number)>;

  // Every transaction before first_id has ended before the server's start.
  CommitHints(const TransactionTracker& transactions, uint32_t first_id, StatusReader read_status)
      : transactions_(transactions), first_id_(first_id), read_status_(std::move(read_status)) {}

  // Both need a heap page. If this one returns true, set_hints gives the same result at any time.
  [[nodiscard]] bool has_only_settled_ids(Page page) const;
  // Sets the hints of the settled transactions. Returns true if it has changed page.
  Task<bool> set_hints(Page& page);

 private:
  [[nodiscard]] uint32_t get_horizon() const {
    return transactions_.get_oldest_active_id().value_or(first_id_);
  }

  const TransactionTracker& transactions_;
  const uint32_t first_id_;
  const StatusReader read_status_;
  absl::flat_hash_map<uint32_t, Buffer> status_pages_;
  uint32_t cached_horizon_ = 0;  // status_pages_ has been read at this horizon.
};

}  // namespace pagestore::compute
