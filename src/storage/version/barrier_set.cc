#include "storage/version/barrier_set.h"

#include <algorithm>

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

void BarrierSet::add(const Barrier& barrier) {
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
  if (is_empty() || barriers_.back().lsn <= after_lsn) return;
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
    if (index == kNoIndex || barriers_[index].lsn <= after_lsn) continue;
    const Barrier& barrier = barriers_[index];
    if (!newest || std::tie(barrier.lsn, barrier.kind) > std::tie(newest->lsn, newest->kind)) {
      newest = barrier;
    }
  }
}

}  // namespace pagestore::storage
