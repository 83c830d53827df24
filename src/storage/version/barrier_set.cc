#include "storage/version/barrier_set.h"

#include <algorithm>

#include "storage/format/layer_key.h"
#include "storage/version/packed_barriers.h"

namespace pagestore::storage {
namespace {

constexpr size_t kBarriersPerSegment = 16384;
// Of a stored layer. The hash indexes are faster, but take 150 bytes for each barrier.
constexpr size_t kMaxUnpackedCount = 32;

}  // namespace

const Barrier& BarrierSet::get_checked_barrier(size_t index) const {
  const Barrier& barrier = barriers_[index];
  CHECK(barrier.compute_checksum() == checksums_[index],
        "memory corruption: a barrier fails its checksum: key={} lsn={}", barrier.key, barrier.lsn);
  return barrier;
}

const std::vector<Barrier>& BarrierSet::get_checked_barriers() const {
  for (size_t index = 0; index < barriers_.size(); ++index)
    std::ignore = get_checked_barrier(index);
  return barriers_;
}

void BarrierSet::Builder::add_barrier(const Barrier& barrier) {
  set_.count_barrier(barrier);
  pending_barriers_.push_back(barrier);
  if (pending_barriers_.size() == kBarriersPerSegment) {
    set_.add_segment(std::exchange(pending_barriers_, {}), is_spilling_required());
  }
}

std::shared_ptr<const BarrierSet> BarrierSet::Builder::finish_set() {
  if (pending_barriers_.size() > kMaxUnpackedCount) {
    set_.add_segment(std::exchange(pending_barriers_, {}), is_spilling_required());
  }
  for (const Barrier& barrier : pending_barriers_) set_.index_barrier(barrier);
  set_.copies_.shrink_to_fit();
  return std::make_shared<const BarrierSet>(std::move(set_));
}

BarrierSet::Reader::Reader(const std::vector<const BarrierSet*>& sets, Lsn last_lsn)
    : last_lsn_(last_lsn) {
  for (const BarrierSet* set : sets) {
    for (const Segment& segment : set->segments_) {
      if (segment.min_lsn <= last_lsn) remaining_segments_.push_back(&segment);
    }
    std::ranges::copy(set->get_checked_barriers(), std::back_inserter(unpacked_barriers_));
  }
  std::ranges::sort(remaining_segments_, std::greater(), [](const Segment* segment) {
    return std::pair(segment->min_lsn, segment->max_lsn);
  });
  std::ranges::sort(unpacked_barriers_, {}, &Barrier::lsn);
}

const Barrier* BarrierSet::Reader::read_barrier() {
  std::vector<Barrier>& barriers = unpacked_barriers_;
  while (status_ && !remaining_segments_.empty() &&
         (next_index_ == barriers.size() ||
          barriers[next_index_].lsn > remaining_segments_.back()->min_lsn)) {
    barriers.erase(barriers.begin(), barriers.begin() + std::exchange(next_index_, 0));
    status_ = remaining_segments_.back()->barriers->visit_barriers(
        [&](const Barrier& barrier) { barriers.push_back(barrier); });
    remaining_segments_.pop_back();
    if (!std::ranges::is_sorted(barriers, {}, &Barrier::lsn)) {
      std::ranges::sort(barriers, {}, &Barrier::lsn);
    }
  }
  if (!status_ || next_index_ == barriers.size() || barriers[next_index_].lsn > last_lsn_) {
    return nullptr;
  }
  return &barriers[next_index_++];
}

bool BarrierSet::has_barrier(Lsn after_lsn, Lsn lsn) const {
  if (lsn < min_lsn_ || max_lsn_ <= after_lsn) return false;
  if (after_lsn < min_lsn_ || max_lsn_ <= lsn) return true;
  bool is_found = false;
  const auto visit = [&](const Barrier& barrier) {
    is_found |= after_lsn < barrier.lsn && barrier.lsn <= lsn;
  };
  std::ranges::for_each(get_checked_barriers(), visit);
  for (const Segment& segment : segments_) {
    if (!is_found && after_lsn < segment.max_lsn && segment.min_lsn <= lsn) {
      if (!segment.barriers->visit_barriers(visit)) return true;
    }
  }
  return is_found;
}

bool BarrierSet::has_lost_segment() const {
  return std::ranges::any_of(segments_, &PackedBarriers::is_lost, &Segment::barriers);
}

void BarrierSet::add(const Barrier& barrier) {
  count_barrier(barrier);
  index_barrier(barrier);
  if (barriers_.size() < kBarriersPerSegment) return;
  add_segment(get_checked_barriers(), /*should_spill=*/false);
  barriers_ = std::vector<Barrier>();
  checksums_.clear();
  links_.clear();
  truncations_.clear();
  by_relation_.clear();
  by_directory_.clear();
}

void BarrierSet::add_segment(std::vector<Barrier> barriers, bool should_spill) {
  segments_.push_back({barriers.front().lsn, barriers.back().lsn});
  segments_.back().barriers = std::make_shared<PackedBarriers>(std::move(barriers), should_spill);
}

void BarrierSet::count_barrier(const Barrier& barrier) {
  min_lsn_ = std::min(min_lsn_, barrier.lsn);
  max_lsn_ = barrier.lsn;
  ++barrier_count_;
  if (barrier.is_copy()) copies_.push_back(barrier);
}

void BarrierSet::index_barrier(const Barrier& barrier) {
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
  checksums_.push_back(barrier.compute_checksum());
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
      indexes, lsn, {}, [this](uint32_t index) { return get_checked_barrier(index).lsn; });
  return successor == indexes.begin() ? kNoIndex : successor[-1];
}

uint32_t BarrierSet::find_covering_index(uint32_t index, BlockNumber block) const {
  while (index != kNoIndex && get_checked_barrier(index).key.block > block) {
    const PathLinks& links = links_[index];
    const bool can_jump =
        links.jump != kNoIndex && get_checked_barrier(links.jump).key.block > block;
    index = can_jump ? links.jump : links.parent;
  }
  return index;
}

Status BarrierSet::find_newest(const PageKey& key, Lsn after_lsn, Lsn lsn,
                               std::optional<Barrier>& newest) const {
  if (max_lsn_ <= after_lsn || lsn < min_lsn_) return {};
  const auto update_newest = [&](const Barrier& barrier) {
    if (barrier.lsn > after_lsn &&
        (!newest || std::tie(barrier.lsn, barrier.kind) > std::tie(newest->lsn, newest->kind))) {
      newest = barrier;
    }
  };
  for (size_t index = segments_.size(); index-- > 0;) {
    const auto& [min_lsn, max_lsn, packed] = segments_[index];
    if (max_lsn <= after_lsn || (newest && max_lsn < newest->lsn)) break;
    if (lsn < min_lsn) continue;
    for (const PieceKind kind :
         {PieceKind::kTruncateFork, PieceKind::kDropRelation, PieceKind::kDropDirectory}) {
      if (kind == PieceKind::kTruncateFork && key.is_size_key()) continue;
      ASSIGN_OR_RETURN(const auto barrier, packed->find_last(kind, key, lsn));
      if (barrier) update_newest(*barrier);
    }
  }
  if (barriers_.empty()) return {};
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
    if (index != kNoIndex) update_newest(get_checked_barrier(index));
  }
  return {};
}

}  // namespace pagestore::storage
