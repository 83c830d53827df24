#include "postgres/wal_format.h"

#include <algorithm>

namespace pagestore::postgres {
namespace {

constexpr size_t kTimelineOffset = 8;
constexpr size_t kWalLogHintsOffset = 24;

}  // namespace

uint32_t compute_record_crc(ByteSpan record) {
  return compute_crc32c(record.first(offsetof(RecordHeader, crc)),
                        compute_crc32c(record.subspan(sizeof(RecordHeader))));
}

void apply_xlog_record(WalCursor& cursor, uint8_t info, ByteSpan main_data) {
  if (info == kXlogSwitch) {
    const uint64_t offset_mask = cursor.segment_size - 1;
    cursor.end_lsn.value = (cursor.end_lsn.value + offset_mask) & ~offset_mask;
  } else if (info == kXlogShutdownCheckpoint || info == kXlogEndOfRecovery) {
    if (main_data.size() < kTimelineOffset + sizeof(uint32_t)) return;
    cursor.timeline = std::max(cursor.timeline, load<uint32_t>(&main_data[kTimelineOffset]));
  } else if (info == kXlogParameterChange && main_data.size() > kWalLogHintsOffset) {
    // The flag is never cleared, because it may also stand for data checksums.
    cursor.has_hint_logging |= main_data[kWalLogHintsOffset] != 0;
  }
}

}  // namespace pagestore::postgres
