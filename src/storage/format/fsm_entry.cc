#include "storage/format/fsm_entry.h"

namespace pagestore::storage {

void append_entry_payload(Bytes& output, const PageKey& group, const FsmEntry& entry) {
  append_varint(output, entry.heap_block - group.block);
  if (entry.is_resolved()) append_varint(output, static_cast<uint64_t>(entry.outcome));
}

Result<FsmEntry> parse_fsm_entry(const Piece& piece) {
  ByteReader reader(piece.payload);
  const uint64_t block_offset = reader.read_varint();
  constexpr auto kMaxOutcome = static_cast<uint64_t>(FsmOutcome::kUnresolved);
  const uint64_t outcome = reader.is_at_end() ? kMaxOutcome : reader.read_varint();
  if (reader.has_failed() || !reader.is_at_end() || block_offset >= postgres::kSlotsPerFsmPage ||
      outcome > kMaxOutcome) [[unlikely]] {
    return make_error(ErrorCode::kCorruption, "malformed FSM entry: group={} lsn={}", piece.key,
                      piece.lsn);
  }
  return FsmEntry{piece.lsn, piece.key.block + static_cast<BlockNumber>(block_offset),
                  static_cast<FsmOutcome>(outcome)};
}

}  // namespace pagestore::storage
