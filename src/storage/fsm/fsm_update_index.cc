#include "storage/fsm/fsm_update_index.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

// A page's share of its hash table, and the allocation for its last update.
constexpr size_t kPageOverheadBytes = 160;

}  // namespace

size_t FsmUpdateIndex::TrackedPage::get_fixed_bytes() const {
  return outline.is_empty() ? 0 : kPageOverheadBytes + outline.get_allocated_bytes();
}

size_t FsmUpdateIndex::TrackedPage::get_history_bytes() const {
  return (std::max<size_t>(updates.capacity(), 1) - 1) * sizeof(PackedUpdate);
}

void FsmUpdateIndex::TrackedPage::add_update(PackedUpdate update, Lsn retention_lsn) {
  if (updates.size() == updates.capacity()) {
    const auto first_kept = std::ranges::partition_point(
        updates, [&](const PackedUpdate& other) { return other.lsn <= retention_lsn.value; });
    if (first_kept != updates.begin()) start_lsn = Lsn{first_kept[-1].lsn};
    // The spare capacity keeps the cost of an update constant.
    const auto kept_count = static_cast<size_t>(updates.end() - first_kept);
    std::vector<PackedUpdate> kept;
    kept.reserve(kept_count + kept_count / 2 + 1);
    kept.assign(first_kept, updates.end());
    updates = std::move(kept);
  }
  updates.push_back(update);
}

void FsmUpdateIndex::add_sizes(const TrackedPage& page) {
  page_bytes_ += page.get_fixed_bytes();
  history_bytes_ += page.get_history_bytes();
}

void FsmUpdateIndex::subtract_sizes(const TrackedPage& page) {
  page_bytes_ -= page.get_fixed_bytes();
  history_bytes_ -= page.get_history_bytes();
}

template <typename Predicate>
void FsmUpdateIndex::erase_pages(RelationPages& pages, Predicate is_erased) {
  absl::erase_if(pages, [&](const auto& entry) {
    if (!is_erased(entry.first, entry.second)) return false;
    subtract_sizes(entry.second);
    return true;
  });
}

// Then removes the relations and stores that have no page.
template <typename Visitor>
void FsmUpdateIndex::visit_relations(Visitor visit) {
  for (auto& [store_id, store] : stores_) {
    for (auto& [relation, pages] : store) visit(pages);
    absl::erase_if(store, [](const auto& entry) { return entry.second.empty(); });
  }
  absl::erase_if(stores_, [](const auto& entry) { return entry.second.empty(); });
}

void FsmUpdateIndex::add_pieces(uint64_t store_id, ByteSpan pieces, Lsn retention_lsn) {
  StorePages& store = stores_[store_id];
  Piece piece;
  for (PieceReader reader(pieces); !reader.is_at_end();) {
    // The bytes were valid when they were ingested.
    if (!reader.read(piece)) return remove_store(store_id);
    if (is_barrier(piece.kind)) {
      apply_barrier(store, piece);
    } else if (piece.key.fork == Fork::kMain && !piece.key.is_size_key()) {
      apply_page_piece(store, piece, retention_lsn);
    }
  }
  if (store.empty()) stores_.erase(store_id);
}

void FsmUpdateIndex::apply_page_piece(StorePages& store, const Piece& piece, Lsn retention_lsn) {
  const bool adds_page = is_base(piece.kind);
  const auto relation =
      adds_page ? store.try_emplace(piece.key.relation).first : store.find(piece.key.relation);
  if (relation == store.end()) return;
  RelationPages& pages = relation->second;
  const auto entry =
      adds_page ? pages.try_emplace(piece.key.block).first : pages.find(piece.key.block);
  if (entry == pages.end()) return;
  TrackedPage& page = entry->second;
  if (page.outline.is_empty()) page.start_lsn = piece.lsn - 1;
  subtract_sizes(page);
  if (redo_piece(piece, page, retention_lsn)) {
    page.change_number = ++change_count_;
    return add_sizes(page);
  }
  pages.erase(entry);
  if (pages.empty()) store.erase(relation);
}

bool FsmUpdateIndex::redo_piece(const Piece& piece, TrackedPage& page, Lsn retention_lsn) {
  const auto previous_digest = std::exchange(
      page.digest, piece.digests ? std::optional(piece.digests->after) : std::nullopt);
  if (piece.kind == PieceKind::kImportedPage && piece.payload.size() == kPageSize) {
    std::memcpy(scratch_page_.data(), piece.payload.data(), kPageSize);
    page.outline.assign(scratch_page_);
    return !page.outline.is_empty();
  }
  const bool is_base = piece.kind == PieceKind::kBlockBase;
  if (!is_base && piece.kind != PieceKind::kBlockDelta) return false;
  // A piece is missing, which the replay of the whole page reports.
  if (!is_base && piece.digests && previous_digest && piece.digests->before != *previous_digest) {
    return false;
  }
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  if (!change || !postgres::HeapOutline::can_start_with(*change)) return false;
  const auto result = page.outline.redo(*change, is_base, scratch_page_);
  if (result && result->fsm_value) {
    page.add_update({piece.lsn.value, *result->fsm_value}, retention_lsn);
  }
  return result.has_value();
}

void FsmUpdateIndex::apply_barrier(StorePages& store, const Piece& barrier) {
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

void FsmUpdateIndex::add_page(uint64_t store_id, const PageKey& key, const Value& value) {
  TrackedPage page{.start_lsn = value.history_start_lsn, .change_number = ++change_count_};
  if (value.page && key.fork == Fork::kMain) page.outline.assign(*value.page);
  if (page.outline.is_empty()) return;
  if (value.fsm_update) {
    page.updates.push_back({value.fsm_update->lsn.value, value.fsm_update->value});
    page.start_lsn = value.fsm_update->lsn - 1;
  }
  const auto [entry, is_new] =
      stores_[store_id][key.relation].try_emplace(key.block, std::move(page));
  if (is_new) add_sizes(entry->second);
}

void FsmUpdateIndex::remove_store(uint64_t store_id) {
  const auto store = stores_.find(store_id);
  if (store == stores_.end()) return;
  for (const auto& [relation, pages] : store->second) {
    for (const auto& [block, page] : pages) subtract_sizes(page);
  }
  stores_.erase(store);
}

void FsmUpdateIndex::limit_size() {
  if (get_byte_count() <= capacity_bytes_) return;
  while (get_byte_count() > capacity_bytes_ / 8 * 7) {
    // A page is worth more than its history, which only reads at old LSNs need.
    if (history_bytes_ > capacity_bytes_ / 4) {
      drop_older_updates();
    } else {
      drop_older_pages();
    }
  }
}

// Drops half of each page's updates.
void FsmUpdateIndex::drop_older_updates() {
  visit_relations([&](RelationPages& pages) {
    for (auto& [block, page] : pages) {
      if (page.get_history_bytes() == 0) continue;
      const auto middle = page.updates.begin() + std::ssize(page.updates) / 2;
      subtract_sizes(page);
      if (middle != page.updates.begin()) page.start_lsn = Lsn{middle->lsn - 1};
      page.updates = std::vector(middle, page.updates.end());
      add_sizes(page);
    }
  });
}

// Drops a quarter of the pages.
void FsmUpdateIndex::drop_older_pages() {
  std::vector<uint64_t> change_numbers;
  visit_relations([&](const RelationPages& pages) {
    for (const auto& [block, page] : pages) change_numbers.push_back(page.change_number);
  });
  const auto last_dropped = change_numbers.begin() + std::ssize(change_numbers) / 4;
  std::ranges::nth_element(change_numbers, last_dropped);
  visit_relations([&](RelationPages& pages) {
    erase_pages(pages, [&](BlockNumber, const TrackedPage& page) {
      return page.change_number <= *last_dropped;
    });
    pages.rehash(0);
  });
}

FsmUpdateIndex::Lookup FsmUpdateIndex::find_update(uint64_t store_id, const PageKey& key,
                                                   Lsn after_lsn, Lsn lsn) const {
  const auto store = stores_.find(store_id);
  if (store == stores_.end() || key.fork != Fork::kMain) return {};
  const auto relation = store->second.find(key.relation);
  if (relation == store->second.end()) return {};
  const auto entry = relation->second.find(key.block);
  if (entry == relation->second.end()) return {};
  const TrackedPage& page = entry->second;
  const auto next = std::ranges::partition_point(
      page.updates, [&](const PackedUpdate& update) { return update.lsn <= lsn.value; });
  if (next == page.updates.begin()) {
    return {after_lsn >= page.start_lsn ? Coverage::kCovered : Coverage::kHistoryMissing};
  }
  const FsmUpdate update{Lsn{next[-1].lsn}, next[-1].value};
  return {Coverage::kCovered, update.lsn > after_lsn ? std::optional(update) : std::nullopt};
}

}  // namespace pagestore::storage
