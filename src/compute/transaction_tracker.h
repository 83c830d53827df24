#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>

#include "postgres/wal_record.h"

namespace pagestore::compute {

// The transactions and subtransactions that have a record in the WAL, but no commit or abort. They
// are ordered by LSN and never by ID, so a wraparound of the IDs has no effect.
class TransactionTracker {
 public:
  void add_record(const postgres::WalRecord& record);

  [[nodiscard]] bool is_running(uint32_t transaction_id) const {
    return first_lsns_.contains(transaction_id);
  }
  // Returns the start of the first record of any running transaction, or kMaxLsn.
  [[nodiscard]] Lsn get_oldest_lsn() const {
    return sorted_first_lsns_.empty() ? kMaxLsn : *sorted_first_lsns_.begin();
  }
  [[nodiscard]] uint64_t get_checkpoint_count() const { return checkpoint_count_; }
  // Returns that of the last checkpoint, which has written pg_xact before its record.
  [[nodiscard]] std::optional<uint32_t> get_oldest_active_id() const { return oldest_active_id_; }

 private:
  void remove_transaction(uint32_t transaction_id);

  absl::flat_hash_map<uint32_t, Lsn> first_lsns_;
  absl::btree_set<Lsn> sorted_first_lsns_;
  uint64_t checkpoint_count_ = 0;
  std::optional<uint32_t> oldest_active_id_;
};

}  // namespace pagestore::compute
