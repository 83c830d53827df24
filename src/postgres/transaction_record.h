// The main data of the records that end or prepare a transaction.
#pragma once

#include <optional>
#include <vector>

#include "postgres/wal_record.h"

namespace pagestore::postgres {

// Record types of the Transaction resource manager, without kTransactionHasSections.
constexpr uint8_t kTransactionCommit = 0x00;
constexpr uint8_t kTransactionPrepare = 0x10;
constexpr uint8_t kTransactionAbort = 0x20;
constexpr uint8_t kTransactionCommitPrepared = 0x30;
constexpr uint8_t kTransactionAbortPrepared = 0x40;
constexpr uint8_t kTransactionHasSections = 0x80;
// Flags of the sections, which follow the timestamp.
constexpr uint32_t kHasSubtransactions = 0x002;
constexpr uint32_t kHasRelations = 0x004;

// The position and time of a transaction on the server from which it was replicated.
struct OriginPosition {
  Lsn lsn;
  int64_t timestamp = 0;
};

// A commit or an abort. Spans borrow from the record.
struct TransactionEnd {
  bool is_commit = false;
  bool was_prepared = false;
  uint32_t transaction_id = 0;
  int64_t timestamp = 0;        // Microseconds since 2000-01-01 UTC.
  ByteSpan subtransaction_ids;  // An array of uint32_t.
  ByteSpan dropped_relations;   // An array of RelationId.
  std::optional<OriginPosition> origin;
};

// info is that of a record of the Transaction resource manager.
[[nodiscard]] constexpr bool is_transaction_end(uint8_t info) {
  const uint8_t type = info & ~kTransactionHasSections;
  return type <= kTransactionAbortPrepared && type != kTransactionPrepare;
}

// Fills a default-constructed end from a record that is_transaction_end. Returns false if the main
// data is too short.
[[nodiscard]] bool parse_transaction_end(const WalRecord& record, TransactionEnd& end);

// The elements of an array in a record's main data. Their 32-bit count precedes them.
struct ArrayExtent {
  size_t offset = 0;
  size_t size = 0;
};

// Returns the first nonempty array that TransactionEnd does not use, if its count is in prefix, the
// start of the main data of a record that is_transaction_end.
[[nodiscard]] std::optional<ArrayExtent> find_unused_array(uint16_t major_version, uint8_t info,
                                                           ByteSpan prefix);

// The start of a PREPARE record, and of a file in pg_twophase.
struct PrepareHeader {
  uint32_t magic = 0;
  uint32_t file_size = 0;  // Includes the CRC, which only the file has.
  uint32_t transaction_id = 0;
  std::array<uint8_t, 44> other_fields{};
  OriginPosition origin;
};
static_assert(sizeof(PrepareHeader) == 72);

// Returns the IDs of the transaction and its subtransactions in a file of pg_twophase.
Result<std::vector<uint32_t>> parse_prepared_ids(ByteSpan file);

}  // namespace pagestore::postgres
