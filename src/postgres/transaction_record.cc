#include "postgres/transaction_record.h"

#include <algorithm>

#include "base/codec.h"

namespace pagestore::postgres {
namespace {

// The optional sections.
constexpr uint32_t kHasDatabase = 0x001;
constexpr uint32_t kHasSubtransactions = 0x002;
constexpr uint32_t kHasRelations = 0x004;
constexpr uint32_t kHasInvalidations = 0x008;
constexpr uint32_t kHasPreparedId = 0x010;
constexpr uint32_t kHasOrigin = 0x020;
constexpr uint32_t kHasPreparedName = 0x080;
constexpr uint32_t kHasStatistics = 0x100;

constexpr size_t kStatisticsItemSize = 12;
constexpr size_t kInvalidationSize = 16;

void read_sections(ByteReader& reader, TransactionEnd& end) {
  const auto sections = reader.read_fixed<uint32_t>();
  const auto read_array = [&](uint32_t section, size_t element_size) {
    if ((sections & section) == 0) return ByteSpan();
    return reader.read_bytes(reader.read_fixed<uint32_t>() * element_size);
  };
  if ((sections & kHasDatabase) != 0) std::ignore = reader.read_fixed<DirectoryId>();
  end.subtransaction_ids = read_array(kHasSubtransactions, sizeof(uint32_t));
  end.dropped_relations = read_array(kHasRelations, sizeof(RelationId));
  read_array(kHasStatistics, kStatisticsItemSize);
  read_array(kHasInvalidations, kInvalidationSize);
  if ((sections & kHasPreparedId) != 0) end.transaction_id = reader.read_fixed<uint32_t>();
  if ((sections & kHasPreparedName) != 0) {
    const ByteSpan rest = reader.get_remaining();
    std::ignore = reader.read_bytes(std::ranges::find(rest, 0) - rest.begin() + 1);
  }
  if ((sections & kHasOrigin) != 0) end.origin = reader.read_fixed<OriginPosition>();
}

}  // namespace

bool parse_transaction_end(const WalRecord& record, TransactionEnd& end) {
  const uint8_t type = record.info & ~kTransactionHasSections;
  end.is_commit = type == kTransactionCommit || type == kTransactionCommitPrepared;
  end.was_prepared = type == kTransactionCommitPrepared || type == kTransactionAbortPrepared;
  end.transaction_id = record.transaction_id;
  ByteReader reader(record.main_data);
  end.timestamp = reader.read_fixed<int64_t>();
  if (type != record.info) read_sections(reader, end);
  return !reader.has_failed();
}

}  // namespace pagestore::postgres
