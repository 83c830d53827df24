#include "storage/fsm/outline_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/prefetch.h"

namespace pagestore::storage {
namespace {

// A page's share of its hash table.
constexpr size_t kPageOverheadBytes = 96;

}  // namespace

size_t OutlineTable::TrackedPage::get_byte_count() const {
  return outline.is_empty() ? 0 : kPageOverheadBytes + outline.get_allocated_bytes();
}

template <typename Predicate>
void OutlineTable::erase_pages(RelationPages& pages, Predicate is_erased) {
  absl::erase_if(pages, [&](const auto& entry) {
    if (!is_erased(entry.first, entry.second)) return false;
    byte_count_ -= entry.second.get_byte_count();
    return true;
  });
}

// Then removes the relations and stores that have no page.
template <typename Visitor>
void OutlineTable::visit_relations(Visitor visit) {
  for (auto& [store_id, store] : stores_) {
    for (auto& [relation, pages] : store) visit(pages);
    absl::erase_if(store, [](const auto& entry) { return entry.second.empty(); });
  }
  absl::erase_if(stores_, [](const auto& entry) { return entry.second.empty(); });
}

FsmOutcome OutlineTable::apply_piece(uint64_t store_id, const Piece& piece) {
  if (is_barrier(piece.kind)) {
    apply_barrier(stores_[store_id], piece);
  } else if (piece.key.fork == Fork::kMain && !piece.key.is_size_key()) {
    return apply_page_piece(stores_[store_id], piece);
  }
  return FsmOutcome::kNoUpdate;
}

void OutlineTable::prefetch_outlines(uint64_t store_id, std::span<const Piece> pieces) const {
  const auto store = stores_.find(store_id);
  if (store == stores_.end()) return;
  absl::InlinedVector<std::pair<const RelationPages*, BlockNumber>, 64> lookups;
  for (const Piece& piece : pieces) {
    const auto relation = store->second.find(piece.key.relation);
    if (relation == store->second.end()) continue;
    relation->second.prefetch(piece.key.block);
    lookups.emplace_back(&relation->second, piece.key.block);
  }
  for (const auto& [pages, block] : lookups) {
    const auto page = pages->find(block);
    if (page != pages->end()) prefetch_bytes(page->second.outline.get_bytes());
  }
}

FsmOutcome OutlineTable::apply_page_piece(StorePages& store, const Piece& piece) {
  const bool adds_page = is_base(piece.kind);
  const auto relation =
      adds_page ? store.try_emplace(piece.key.relation).first : store.find(piece.key.relation);
  if (relation == store.end()) return FsmOutcome::kUnresolved;
  RelationPages& pages = relation->second;
  const auto entry =
      adds_page ? pages.try_emplace(piece.key.block).first : pages.find(piece.key.block);
  if (entry == pages.end()) return FsmOutcome::kUnresolved;
  TrackedPage& page = entry->second;
  byte_count_ -= page.get_byte_count();
  const FsmOutcome outcome = redo_piece(piece, page);
  if (outcome == FsmOutcome::kUnresolved) {
    pages.erase(entry);
    if (pages.empty()) store.erase(relation);
  } else {
    page.change_number = ++change_count_;
    byte_count_ += page.get_byte_count();
  }
  return outcome;
}

FsmOutcome OutlineTable::redo_piece(const Piece& piece, TrackedPage& page) {
  const auto previous_digest = std::exchange(
      page.digest, piece.digests ? std::optional(piece.digests->after) : std::nullopt);
  if (piece.kind == PieceKind::kImportedPage && piece.payload.size() == kPageSize) {
    std::memcpy(scratch_page_.data(), piece.payload.data(), kPageSize);
    page.outline.assign(scratch_page_);
    return page.outline.is_empty() ? FsmOutcome::kUnresolved : FsmOutcome::kNoUpdate;
  }
  const bool is_base = piece.kind == PieceKind::kBlockBase;
  if (!is_base && piece.kind != PieceKind::kBlockDelta) return FsmOutcome::kUnresolved;
  // A piece is missing, which the replay of the whole page reports.
  if (!is_base && piece.digests && previous_digest && piece.digests->before != *previous_digest) {
    return FsmOutcome::kUnresolved;
  }
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  if (!change || !postgres::HeapOutline::can_start_with(*change)) return FsmOutcome::kUnresolved;
  const auto result = page.outline.redo(*change, is_base, scratch_page_);
  if (!result) return FsmOutcome::kUnresolved;
  return result->fsm_value ? FsmOutcome{*result->fsm_value} : FsmOutcome::kNoUpdate;
}

void OutlineTable::apply_barrier(StorePages& store, const Piece& barrier) {
  const PageKey& key = barrier.key;
  const bool is_truncation = barrier.kind == PieceKind::kTruncateFork;
  if (is_truncation && key.fork != Fork::kMain) return;
  const auto erase_covered_pages = [&](StorePages::iterator relation) {
    erase_pages(relation->second, [&](BlockNumber block, const TrackedPage&) {
      return !is_truncation || block >= key.block;
    });
    if (relation->second.empty()) store.erase(relation);
  };
  if (is_truncation || barrier.kind == PieceKind::kDropRelation) {
    if (const auto entry = store.find(key.relation); entry != store.end())
      erase_covered_pages(entry);
    return;
  }
  for (auto next = store.begin(); next != store.end();) {
    const auto entry = next++;
    if (entry->first.directory == key.relation.directory) erase_covered_pages(entry);
  }
}

bool OutlineTable::add_page(uint64_t store_id, const PageKey& key, postgres::HeapOutline outline) {
  if (outline.is_empty()) return false;
  const auto [entry, is_new] = stores_[store_id][key.relation].try_emplace(
      key.block, TrackedPage{.outline = std::move(outline), .change_number = ++change_count_});
  if (is_new) byte_count_ += entry->second.get_byte_count();
  return is_new;
}

postgres::HeapOutline OutlineTable::remove_page(uint64_t store_id, const PageKey& key) {
  const auto store = stores_.find(store_id);
  if (store == stores_.end()) return {};
  const auto relation = store->second.find(key.relation);
  if (relation == store->second.end()) return {};
  const auto node = relation->second.extract(key.block);
  if (!node) return {};
  byte_count_ -= node.mapped().get_byte_count();
  return std::move(node.mapped().outline);
}

void OutlineTable::remove_store(uint64_t store_id) {
  const auto store = stores_.extract(store_id);
  if (!store) return;
  for (const auto& [relation, pages] : store.mapped()) {
    for (const auto& [block, page] : pages) byte_count_ -= page.get_byte_count();
  }
}

void OutlineTable::move_pages(uint64_t parent_id, uint64_t child_id, HashRange range,
                              uint32_t stripe_size_pages) {
  remove_store(child_id);
  StorePages child;
  for (auto& [relation, pages] : stores_[parent_id]) {
    for (auto next = pages.begin(); next != pages.end();) {
      const auto entry = next++;
      const PageKey key{relation, Fork::kMain, entry->first};
      if (range.contains(compute_stripe_hash(key, stripe_size_pages))) {
        child[relation].insert(pages.extract(entry));
      }
    }
  }
  stores_[child_id] = std::move(child);
}

void OutlineTable::limit_size() {
  if (byte_count_ <= capacity_bytes_) return;
  while (byte_count_ > capacity_bytes_ / 8 * 7) evict_oldest_pages();
}

// Evicts an eighth of the pages.
void OutlineTable::evict_oldest_pages() {
  std::vector<uint64_t> change_numbers;
  visit_relations([&](const RelationPages& pages) {
    for (const auto& [block, page] : pages) change_numbers.push_back(page.change_number);
  });
  const auto last_evicted = change_numbers.begin() + std::ssize(change_numbers) / 8;
  std::ranges::nth_element(change_numbers, last_evicted);
  visit_relations([&](RelationPages& pages) {
    erase_pages(pages, [&](BlockNumber, const TrackedPage& page) {
      return page.change_number <= *last_evicted;
    });
    pages.rehash(0);
  });
}

}  // namespace pagestore::storage
