#include "compute/transaction_tracker.h"

#include "postgres/control_file.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/transaction_record.h"
#include "postgres/wal_format.h"

namespace pagestore::compute {

void TransactionTracker::add_record(const postgres::WalRecord& record) {
  if (record.transaction_id != 0 &&
      first_lsns_.try_emplace(record.transaction_id, record.start_lsn).second) {
    sorted_first_lsns_.insert(record.start_lsn);
  }
  if (record.resource_manager == postgres::kXlogId &&
      record.info == postgres::kXlogOnlineCheckpoint) {
    ++checkpoint_count_;
    CHECK(record.main_data.size() >= sizeof(postgres::Checkpoint), "lsn={}", record.start_lsn);
    oldest_active_id_ =
        load<postgres::Checkpoint>(record.main_data.data()).oldest_active_transaction_id;
  }
  if (record.resource_manager != postgres::kTransactionId ||
      !postgres::is_transaction_end(record.info))
    return;
  postgres::TransactionEnd end;
  CHECK(parse_transaction_end(record, end), "lsn={}", record.start_lsn);
  remove_transaction(end.transaction_id);
  for (size_t offset = 0; offset < end.subtransaction_ids.size(); offset += sizeof(uint32_t)) {
    remove_transaction(load<uint32_t>(&end.subtransaction_ids[offset]));
  }
}

void TransactionTracker::remove_transaction(uint32_t transaction_id) {
  if (const auto entry = first_lsns_.extract(transaction_id))
    sorted_first_lsns_.erase(entry.mapped());
}

}  // namespace pagestore::compute
