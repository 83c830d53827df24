// Records that the store applies, and that PostgreSQL's own redo and decoding ignore.
//
// Such a record has the type Gist/ASSIGN_LSN, for which PostgreSQL does nothing. Its main data
// starts with a StoreRecordHeader, which has the type that the store applies to the rest of it.
// PostgreSQL itself writes a zero there. A writer needs version 9, because earlier routers read no
// such header.
#pragma once

#include <array>

#include "base/codec.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

constexpr uint8_t kGistAssignLsn = 0x70;

struct StoreRecordHeader {
  static constexpr std::array<uint8_t, 2> kMagic{'P', 'S'};

  std::array<uint8_t, 2> magic = kMagic;
  uint8_t resource_manager = 0;
  uint8_t info = 0;
};

// The result borrows from record and from main_data, which this overwrites.
[[nodiscard]] inline WalRecord wrap_store_record(WalRecord record, Bytes& main_data) {
  main_data.clear();
  append_fixed(main_data,
               StoreRecordHeader{.resource_manager = record.resource_manager, .info = record.info});
  main_data.append(record.main_data);
  record.resource_manager = kGistId;
  record.info = kGistAssignLsn;
  record.main_data = main_data;
  return record;
}

// Leaves any record unchanged that is not a result of wrap_store_record.
inline void unwrap_store_record(WalRecord& record) {
  if (record.resource_manager != kGistId || record.info != kGistAssignLsn ||
      record.main_data.size() < sizeof(StoreRecordHeader)) {
    return;
  }
  const auto header = load<StoreRecordHeader>(record.main_data.data());
  if (header.magic != StoreRecordHeader::kMagic) return;
  record.resource_manager = header.resource_manager;
  record.info = header.info & kRecordTypeMask;
  record.main_data = record.main_data.subspan(sizeof(header));
}

}  // namespace pagestore::postgres
