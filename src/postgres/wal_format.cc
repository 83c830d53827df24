#include "postgres/wal_format.h"

#include <algorithm>

#include "postgres/control_file.h"

#if defined(__x86_64__)
#include <nmmintrin.h>
#endif

namespace pagestore::postgres {
namespace {

constexpr size_t kTimelineOffset = 8;

#if defined(__x86_64__)
// Up to this size, two calls of the vectorized library cost more than a scalar loop. See
// journal/wal-decoding.md.
constexpr size_t kMaxScalarCrcSize = 256;

[[gnu::target("sse4.2")]] uint32_t compute_short_record_crc(ByteSpan record) {
  const uint8_t* address = record.data() + sizeof(RecordHeader);
  const uint8_t* const end = record.data() + record.size();
  uint64_t state = UINT32_MAX;
  for (; end - address >= 8; address += 8) state = _mm_crc32_u64(state, load<uint64_t>(address));
  if ((record.size() & 4) != 0) state = _mm_crc32_u32(state, load<uint32_t>(address));
  address += record.size() & 4;
  if ((record.size() & 2) != 0) state = _mm_crc32_u16(state, load<uint16_t>(address));
  if ((record.size() & 1) != 0) state = _mm_crc32_u8(state, end[-1]);
  state = _mm_crc32_u64(state, load<uint64_t>(record.data()));
  state = _mm_crc32_u64(state, load<uint64_t>(record.data() + 8));
  return ~_mm_crc32_u32(state, load<uint32_t>(record.data() + 16));
}
#endif

}  // namespace

uint32_t compute_record_crc(ByteSpan record) {
#if defined(__x86_64__)
  if (record.size() <= kMaxScalarCrcSize && __builtin_cpu_supports("sse4.2")) {
    return compute_short_record_crc(record);
  }
#endif
  return compute_crc32c(record.first(offsetof(RecordHeader, crc)),
                        compute_crc32c(record.subspan(sizeof(RecordHeader))));
}

void apply_xlog_record(WalCursor& cursor, uint8_t info, ByteSpan main_data,
                       std::span<const BlockReference> blocks) {
  if (info == kXlogImageForHint) {
    for (const BlockReference& block : blocks)
      cursor.has_imageless_hints |= !block.image.is_applied;
  } else if (info == kXlogSwitch) {
    const uint64_t offset_mask = cursor.segment_size - 1;
    cursor.end_lsn.value = (cursor.end_lsn.value + offset_mask) & ~offset_mask;
  } else if (info == kXlogShutdownCheckpoint || info == kXlogEndOfRecovery) {
    if (main_data.size() < kTimelineOffset + sizeof(uint32_t)) return;
    cursor.timeline = std::max(cursor.timeline, load<uint32_t>(&main_data[kTimelineOffset]));
  } else if (info == kXlogParameterChange && main_data.size() >= sizeof(ServerParameters)) {
    const auto parameters = load<ServerParameters>(main_data.data());
    cursor.tracks_commit_timestamps = parameters.tracks_commit_timestamps != 0;
    // Stock recovery of a base backup uses its own wal_log_hints throughout. Without a backup the
    // flag is never cleared, because it may also stand for data checksums.
    if (parameters.has_wal_log_hints != 0 &&
        (cursor.consistent_lsn == Lsn{} ||
         cursor.hint_logging == HintLogging::kOffUntilParameterChange)) {
      cursor.hint_logging = HintLogging::kOn;
    }
  }
}

}  // namespace pagestore::postgres
