#include "compute/skipped_transactions.h"

#include <set>

#include "base/codec.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_pages.h"
#include "postgres/transaction_record.h"

namespace pagestore::compute {
namespace {

using namespace postgres;

// A standby has room for 65 IDs for each of its process slots, of which it has at least 4.
constexpr uint64_t kIdsPerRecord = 128;

void append_zero_page(WalWriter& writer, uint8_t resource_manager, BlockNumber page_number) {
  Bytes data;
  append_fixed(data, uint64_t{page_number});
  data.resize(get_layouts(writer.get_cursor().major_version).slru_page_number_size);
  writer.append_record(
      {.resource_manager = resource_manager, .info = kSlruZeroPage, .main_data = data});
}

void append_zero_pages(WalWriter& writer, const Slru& slru, uint8_t resource_manager,
                       std::span<const uint32_t> ids) {
  for (const uint32_t id : ids) {
    if (id % slru.ids_per_page == 0 || id == kFirstNormalTransactionId)
      append_zero_page(writer, resource_manager, slru.get_page_number(id));
  }
}

template <typename Element>
void append_abort(WalWriter& writer, uint32_t transaction_id, Timestamp time, uint32_t section,
                  std::span<const Element> elements) {
  Bytes data;
  append_fixed(data, time.microseconds);
  append_fixed(data, section);
  append_fixed(data, static_cast<uint32_t>(elements.size()));
  for (const Element& element : elements) append_fixed(data, element);
  writer.append_record({.transaction_id = transaction_id,
                        .resource_manager = kTransactionId,
                        .info = kTransactionAbort | kTransactionHasSections,
                        .main_data = data});
}

}  // namespace

void append_relation_drop(WalWriter& writer, const AbortedRelation& aborted, Timestamp abort_time) {
  append_abort<RelationId>(writer, aborted.transaction_id, abort_time, kHasRelations,
                           {&aborted.relation, 1});
}

void append_aborts(WalWriter& writer, TransactionIdRange ids, Timestamp abort_time) {
  for (uint64_t next_id = ids.first_id; next_id < ids.end_id;) {
    std::vector<uint32_t> batch;
    for (; next_id < ids.end_id && batch.size() < kIdsPerRecord; ++next_id) {
      if (static_cast<uint32_t>(next_id) >= kFirstNormalTransactionId) batch.push_back(next_id);
    }
    if (batch.empty()) return;
    append_zero_pages(writer, kTransactionSlru, kClogId, batch);
    if (writer.get_cursor().tracks_commit_timestamps)
      append_zero_pages(writer, kCommitTimestampSlru, kCommitTsId, batch);
    append_abort<uint32_t>(writer, batch.front(), abort_time, kHasSubtransactions,
                           std::span(batch).subspan(1));
  }
}

void append_timestamp_pages(WalWriter& writer, std::span<const uint32_t> prepared_ids) {
  if (writer.get_cursor().tracks_commit_timestamps) return;
  std::set<BlockNumber> page_numbers;
  for (const uint32_t id : prepared_ids)
    page_numbers.insert(kCommitTimestampSlru.get_page_number(id));
  for (const BlockNumber page_number : page_numbers)
    append_zero_page(writer, kCommitTsId, page_number);
}

}  // namespace pagestore::compute
