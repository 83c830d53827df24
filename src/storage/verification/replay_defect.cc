#include "storage/verification/replay_defect.h"

#include "base/test_hook.h"
#include "postgres/page.h"
#include "postgres/state/state_keys.h"

namespace pagestore::storage {
namespace {

// Changes a byte at or above pd_upper, since no comparison includes the free range.
void write_wrong_byte(Lsn lsn, Page& page) {
  const size_t upper = load<uint16_t>(&page[postgres::kPageUpperOffset]);
  const size_t start = std::min(upper, kPageSize - 1);
  const uint64_t hash = mix_bits(mix_bits(lsn.value));
  page[start + hash % (kPageSize - start)] ^= 1 + (hash >> 32) % 255;
}

}  // namespace

std::string_view get_hook_name(ReplayDefect defect) {
  constexpr std::array kNames{"defect.replay.skip_delta", "defect.replay.double_delta",
                              "defect.replay.write_wrong_byte"};
  return kNames.at(static_cast<size_t>(defect));
}

std::optional<ReplayDefect> find_active_defect(const Piece& piece) {
  if (!is_in_scope(piece.key.get_fork_id(), postgres::ForkScope::kRelations)) return std::nullopt;
  for (const ReplayDefect defect : kReplayDefects) {
    if (is_test_hook_active(get_hook_name(defect))) return defect;
  }
  return std::nullopt;
}

Status redo_with_defect(ReplayDefect defect, const Piece& piece, Value& value) {
  if (defect == ReplayDefect::kSkipDelta) return {};
  const uint64_t previous_lsn_bytes = value.page ? load<uint64_t>(value.page->data()) : 0;
  RETURN_IF_ERROR(redo_block_piece(piece, value));
  if (!value.page) return {};
  if (defect == ReplayDefect::kWriteWrongByte) {
    write_wrong_byte(piece.lsn, *value.page);
    return {};
  }
  // Redo ignores a record that pd_lsn includes.
  store(value.page->data(), previous_lsn_bytes);
  return redo_block_piece(piece, value);
}

}  // namespace pagestore::storage
