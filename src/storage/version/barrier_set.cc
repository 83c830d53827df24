#include "storage/version/barrier_set.h"

#include <algorithm>

#include "storage/version/packed_barriers.h"

namespace pagestore::storage {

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

BarrierSet::BarrierSet(std::vector<Barrier> barriers) {
  // The hash indexes are faster, but take 150 bytes for each barrier.
  constexpr size_t kMaxUnpackedCount = 32;
  if (barriers.size() <= kMaxUnpackedCount) {
    for (const Barrier& barrier : barriers) add(barrier);
    return;
  }
  min_lsn_ = barriers.front().lsn;
  max_lsn_ = barriers.back().lsn;
  copies_.reserve(std::ranges::count_if(barriers, &Barrier::is_copy));
  std::ranges::copy_if(barriers, std::back_inserter(copies_), &Barrier::is_copy);
  packed_ = std::make_shared<const PackedBarriers>(std::move(barriers));
}

std::vector<Barrier> BarrierSet::list_barriers(Lsn lsn) const {
  std::vector<Barrier> barriers(barriers_.begin(),
                                std::ranges::upper_bound(barriers_, lsn, {}, &Barrier::lsn));
  if (!packed_ || lsn < min_lsn_) return barriers;
  packed_->visit_barriers([&](const Barrier& barrier) {
    if (barrier.lsn <= lsn) barriers.push_back(barrier);
  });
  std::ranges::sort(barriers, {}, &Barrier::lsn);
  return barriers;
}

bool BarrierSet::has_barrier(Lsn after_lsn, Lsn lsn) const {
  if (lsn < min_lsn_ || max_lsn_ <= after_lsn) return false;
  if (after_lsn < min_lsn_ || max_lsn_ <= lsn) return true;
  const std::vector<Barrier> barriers = list_barriers(lsn);
  return barriers.back().lsn > after_lsn;
}

void BarrierSet::add(const Barrier& barrier) {
  min_lsn_ = std::min(min_lsn_, barrier.lsn);
  max_lsn_ = barrier.lsn;
  const PageKey& key = barrier.key;
  const bool is_truncation = barrier.kind == PieceKind::kTruncateFork;
  Indexes& indexes = is_truncation ? truncations_[key.get_fork_id()]
                     : barrier.kind == PieceKind::kDropRelation
                         ? by_relation_[key.relation]
                         : by_directory_[key.relation.directory];
  links_.push_back(is_truncation ? make_links(indexes, key.block) : PathLinks());
  // At one LSN, a copy takes precedence over a drop.
  const bool is_superseded = !indexes.empty() && barriers_[indexes.back()].lsn == barrier.lsn &&
                             barriers_[indexes.back()].kind > barrier.kind;
  if (!is_superseded) indexes.push_back(barriers_.size());
  barriers_.push_back(barrier);
  if (barrier.is_copy()) copies_.push_back(barrier);
}

BarrierSet::PathLinks BarrierSet::make_links(const Indexes& earlier_indexes,
                                             BlockNumber block) const {
  if (earlier_indexes.empty() || block == 0) return {};
  const uint32_t parent = find_covering_index(earlier_indexes.back(), block - 1);
  if (parent == kNoIndex) return {};
  PathLinks links{parent, parent, links_[parent].depth + 1};
  const uint32_t jump = links_[parent].jump;
  if (jump != kNoIndex && links_[jump].jump != kNoIndex &&
      links_[parent].depth - links_[jump].depth ==
          links_[jump].depth - links_[links_[jump].jump].depth) {
    links.jump = links_[jump].jump;
  }
  return links;
}

uint32_t BarrierSet::find_last_index(const Indexes& indexes, Lsn lsn) const {
  const auto* const successor = std::ranges::upper_bound(
      indexes, lsn, {}, [this](uint32_t index) { return barriers_[index].lsn; });
  return successor == indexes.begin() ? kNoIndex : successor[-1];
}

uint32_t BarrierSet::find_covering_index(uint32_t index, BlockNumber block) const {
  while (index != kNoIndex && barriers_[index].key.block > block) {
    const PathLinks& links = links_[index];
    const bool can_jump = links.jump != kNoIndex && barriers_[links.jump].key.block > block;
    index = can_jump ? links.jump : links.parent;
  }
  return index;
}

void BarrierSet::find_newest(const PageKey& key, Lsn after_lsn, Lsn lsn,
                             std::optional<Barrier>& newest) const {
  if (max_lsn_ <= after_lsn || lsn < min_lsn_) return;
  const auto update_newest = [&](const Barrier& barrier) {
    if (barrier.lsn > after_lsn &&
        (!newest || std::tie(barrier.lsn, barrier.kind) > std::tie(newest->lsn, newest->kind))) {
      newest = barrier;
    }
  };
  if (packed_) {
    for (const PieceKind kind :
         {PieceKind::kTruncateFork, PieceKind::kDropRelation, PieceKind::kDropDirectory}) {
      if (kind == PieceKind::kTruncateFork && key.is_size_key()) continue;
      if (const auto barrier = packed_->find_last(kind, key, lsn)) update_newest(*barrier);
    }
    return;
  }
  const auto find_last = [&](const auto& indexes_by_id, const auto& id) {
    const auto entry = indexes_by_id.find(id);
    return entry == indexes_by_id.end() ? kNoIndex : find_last_index(entry->second, lsn);
  };
  const uint32_t truncation_index =
      key.is_size_key()
          ? kNoIndex
          : find_covering_index(find_last(truncations_, key.get_fork_id()), key.block);
  for (const uint32_t index : {truncation_index, find_last(by_relation_, key.relation),
                               find_last(by_directory_, key.relation.directory)}) {
    if (index != kNoIndex) update_newest(barriers_[index]);
  }
}

}  // namespace pagestore::storage
