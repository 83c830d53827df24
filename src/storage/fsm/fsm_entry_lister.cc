#include "storage/fsm/fsm_entry_lister.h"

#include "storage/value.h"

namespace pagestore::storage {

Status FsmEntryLister::add_piece(const Piece& piece) {
  FsmEntry entry{piece.lsn, piece.key.block};
  if (piece.kind == PieceKind::kImage && piece.key.fork == Fork::kMain) {
    // An image replaces the piece at its LSN, and records the page's last update.
    Value value;
    RETURN_IF_ERROR(apply_pieces({&piece, 1}, value));
    if (!value.fsm_update || value.fsm_update->lsn != piece.lsn) return {};
    entry.outcome = FsmOutcome{value.fsm_update->value};
  } else if (!has_fsm_entry(piece)) {
    return {};
  }
  if (const PageKey group = get_slot_group(piece.key, stripe_size_pages_); group != open_group_) {
    finish_group();
    open_group_ = group;
  }
  open_entries_.push_back(entry);
  return {};
}

void FsmEntryLister::finish_group() {
  CHECK(finished_entries_.empty());
  finished_group_ = open_group_;
  std::swap(finished_entries_, open_entries_);
  std::ranges::sort(finished_entries_, std::greater(), &FsmEntry::lsn);
}

bool FsmEntryLister::read(KeyedPiece& item, std::vector<Buffer>& consumed_buffers) {
  if (finished_entries_.empty()) return false;
  const FsmEntry entry = finished_entries_.back();
  finished_entries_.pop_back();
  Bytes payload;
  append_entry_payload(payload, finished_group_, entry);
  consumed_buffers.push_back(std::exchange(payload_, Buffer::copy_from(payload)));
  item = {make_group_layer_key(finished_group_, stripe_size_pages_),
          {PieceKind::kFsmCandidate, finished_group_, entry.lsn, std::nullopt, payload_}};
  return true;
}

}  // namespace pagestore::storage
