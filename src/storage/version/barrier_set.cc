#include "storage/version/barrier_set.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

// key is in the relation or directory of barrier.
bool covers_key(const Barrier& barrier, const PageKey& key) {
  return barrier.kind != PieceKind::kTruncateFork ||
         (key.fork == barrier.key.fork && key.block >= barrier.key.block && !key.is_size_key());
}

}  // namespace

Result<Barrier> parse_barrier(const Piece& piece) {
  Barrier barrier{piece.kind, piece.key, piece.lsn};
  if (!barrier.is_copy()) return barrier;
  const Result<DirectoryId> source = decode<DirectoryId>(Buffer(nullptr, piece.payload));
  if (!source || *source == piece.key.relation.directory) {
    return make_error(ErrorCode::kCorruption, "invalid source of a directory copy: key={} lsn={}",
                      piece.key, piece.lsn);
  }
  barrier.source = *source;
  return barrier;
}

void BarrierSet::add(const Barrier& barrier) {
  Indexes& indexes = barrier.kind >= PieceKind::kDropDirectory
                         ? by_directory_[barrier.key.relation.directory]
                         : by_relation_[barrier.key.relation];
  indexes.push_back(barriers_.size());
  barriers_.push_back(barrier);
  if (barrier.is_copy()) copies_.push_back(barrier);
}

void BarrierSet::find_newest(const PageKey& key, Lsn after_lsn, Lsn lsn,
                             std::optional<Barrier>& newest) const {
  if (is_empty() || barriers_.back().lsn <= after_lsn) return;
  if (const auto entry = by_relation_.find(key.relation); entry != by_relation_.end()) {
    search_indexes(entry->second, key, after_lsn, lsn, newest);
  }
  if (const auto entry = by_directory_.find(key.relation.directory); entry != by_directory_.end()) {
    search_indexes(entry->second, key, after_lsn, lsn, newest);
  }
}

void BarrierSet::search_indexes(const Indexes& indexes, const PageKey& key, Lsn after_lsn, Lsn lsn,
                                std::optional<Barrier>& newest) const {
  const auto* cursor = std::ranges::upper_bound(
      indexes, lsn, {}, [this](uint32_t index) { return barriers_[index].lsn; });
  while (cursor != indexes.begin()) {
    const Barrier& barrier = barriers_[*--cursor];
    if (barrier.lsn <= after_lsn || (newest && barrier.lsn < newest->lsn)) return;
    // At one LSN, a copy takes precedence over a drop.
    const bool is_newer = !newest || barrier.lsn > newest->lsn || barrier.kind > newest->kind;
    if (is_newer && covers_key(barrier, key)) newest = barrier;
  }
}

}  // namespace pagestore::storage
